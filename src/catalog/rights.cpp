#include "catalog/rights.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "catalog/definition.h"
#include "catalog/table_files.h"

namespace varve::catalog {
namespace {

class RestrictedSnapshot final : public Snapshot {
 public:
  RestrictedSnapshot(std::shared_ptr<Snapshot> base, Rights rights, std::string user)
      : base_(std::move(base)), rights_(std::move(rights)), user_(std::move(user)) {}

  Version version() const override { return base_->version(); }
  Version VersionAt(Timestamp time) override { return base_->VersionAt(time); }
  std::optional<KnownRequest> FindRequest(const std::string& id) override { return base_->FindRequest(id); }
  std::optional<Version> FindLoad(TableId table, uint64_t file) override { return base_->FindLoad(table, file); }
  std::shared_ptr<const Users> users() override { return base_->users(); }
  std::optional<TableName> LastName(TableId id) override { return base_->LastName(id); }
  void ExpectRewrites() override { base_->ExpectRewrites(); }
  std::optional<TableDefinition> DefinitionAt(TableId id, Version at) override { return base_->DefinitionAt(id, at); }

  std::shared_ptr<const Table> FindTable(const TableName& name, Version at) override {
    return Visible(Checked(base_->FindTable(name, at)), at);
  }
  // Clones and restores come this way, and would take hidden columns along.
  std::shared_ptr<const Table> FindTableById(TableId id, Version at) override {
    auto table = Checked(base_->FindTableById(id, at));
    if (Visible(table, at) != table) RefusePast(*table, at);
    return table;
  }
  std::shared_ptr<const Table> FindDropped(const TableName& name) override {
    auto table = base_->FindDropped(name);
    if (table) rights_.Require(pb::READ, table->definition(), SchemaOf(table->definition().id));
    return table;
  }

  std::vector<VersionChange> Changes(const TableName& name, Version after, Version through) override {
    std::vector<VersionChange> changes = base_->Changes(name, after, through);
    for (VersionChange& change : changes) {
      change.before = Visible(Checked(change.before), change.version - 1);
      change.after = Visible(Checked(change.after), change.version);
    }
    return changes;
  }

  std::vector<TableDefinition> ListObjects(Version at) override {
    std::vector<TableDefinition> objects = base_->ListObjects(at);
    std::erase_if(objects, [&](const auto& object) {
      return object.kind != pb::SCHEMA && !MayRead(object.id) && rights_.ColumnsOf(object.id).empty();
    });
    std::erase_if(objects, [&](auto& object) { return HideColumns(object, at) && object.columns.empty(); });
    return objects;
  }

  std::vector<pb::Warehouse> Warehouses() override {
    std::vector<pb::Warehouse> warehouses = base_->Warehouses();
    std::erase_if(warehouses, [&](const auto& other) { return rights_.On(OnWarehouse(other.name())) == pb::NONE; });
    return warehouses;
  }

  std::vector<HistoryEntry> History() override {
    std::vector<HistoryEntry> entries = base_->History();
    std::map<TableId, bool> readable;
    std::erase_if(entries, [&](const HistoryEntry& entry) {
      if (entry.table_id == 0) return entry.user_name != user_;
      const auto [known, is_new] = readable.try_emplace(entry.table_id);
      if (is_new) known->second = MayRead(entry.table_id);
      return !known->second;
    });
    return entries;
  }

 private:
  // A table that was moved out of a schema takes its past along.
  std::string SchemaOf(TableId id) {
    const auto name = base_->LastName(id);
    return name ? name->schema : "";
  }

  bool MayRead(TableId id) { return rights_.OnTableIn(SchemaOf(id), id) != pb::NONE; }

  std::shared_ptr<const Table> Checked(std::shared_ptr<const Table> table) {
    if (table && table->definition().kind != pb::SCHEMA && rights_.ColumnsOf(table->definition().id).empty()) {
      rights_.Require(pb::READ, table->definition(), SchemaOf(table->definition().id));
    }
    return table;
  }

  // Whether any column had to go.
  bool HideColumns(TableDefinition& table, Version at) {
    if (table.kind != pb::TABLE) return false;
    std::set<ColumnId> granted = rights_.ColumnsOf(table.id);
    if (at >= version() && granted.empty()) return false;
    const std::string schema = SchemaOf(table.id);
    if (rights_.OnTableIn(schema, table.id) >= (at >= version() ? pb::READ : pb::ADMIN)) return false;
    // Before a restore from another table, an ID may have meant another column.
    if (const auto now = at < version() && !granted.empty() ? base_->DefinitionAt(table.id, version()) : std::nullopt) {
      for (const pb::Column& column : table.columns) {
        const auto same = std::ranges::find(now->columns, column.id(), &pb::Column::id);
        if (same == now->columns.end() || same->name() != column.name()) granted.erase(column.id());
      }
    }
    for (const pb::Grant& grant : rights_.GrantsOn(schema, table.id)) {
      for (const Version when : {std::clamp<Version>(grant.since(), at, version()), version()}) {
        const auto then = when == at ? table : base_->DefinitionAt(table.id, when);
        if (!then || (grant.scope() == pb::Grant::SCHEMA && Lowercase(then->name.schema) != grant.name())) continue;
        granted.insert_range(then->columns | std::views::transform(&pb::Column::id));
      }
    }
    if (std::erase_if(table.columns, [&](const pb::Column& column) { return !granted.contains(column.id()); }) == 0)
      return false;
    table.options.clear_cluster_by();
    return true;
  }

  std::shared_ptr<const Table> Visible(std::shared_ptr<const Table> table, Version at) {
    if (!table || (at >= version() && rights_.ColumnsOf(table->definition().id).empty())) return table;
    const auto definition = std::make_shared<TableDefinition>(table->definition());
    if (!HideColumns(*definition, at)) return table;
    if (definition->columns.empty()) RefusePast(*table, at);
    return MakeTable(definition, table->files());
  }

  [[noreturn]] void RefusePast(const Table& table, Version at) {
    rights_.Require(pb::READ, table.definition(), SchemaOf(table.definition().id));
    throw Error(
        sqlstate::kNotAllowed,
        "permission denied: version {} of table \"{}\" has columns that were dropped before user \"{}\" could read it",
        at, DisplayName(table.definition().name), user_);
  }

  const std::shared_ptr<Snapshot> base_;
  const Rights rights_;
  const std::string user_;
};

}  // namespace

Rights::Rights(std::shared_ptr<const Users> users, const Principal& principal) : users_(std::move(users)) {
  if (principal.id == 0) return;
  user_ = users_->Find(principal.name);
  if (!user_ || user_->id() != principal.id) {
    throw Error(sqlstate::kInvalidAuthorization, "user \"{}\" has been dropped", principal.name);
  }
  roles_ = users_->WithRoles(*user_);
}

pb::Level Rights::On(const pb::Grant& object) const {
  if (is_admin()) return pb::ADMIN;
  pb::Level level = pb::NONE;
  for (const auto& [role, since] : roles_) level = std::max(level, LevelOf(*role, object));
  return level;
}

pb::Level Rights::OnTableIn(const std::string& schema, TableId table) const {
  return is_admin() || table == 0 ? pb::ADMIN : std::max(On(OnTable(table)), On(OnSchema(schema)));
}

std::vector<pb::Grant> Rights::GrantsOn(const std::string& schema, TableId table) const {
  std::vector<pb::Grant> grants;
  for (const auto& [role, since] : roles_) {
    for (const pb::Grant& object : {OnTable(table), OnSchema(schema)}) {
      const pb::Grant* grant = FindGrant(*role, object);
      if (grant) grants.emplace_back(*grant).set_since(std::max(since, grant->since()));
    }
  }
  return grants;
}

std::set<ColumnId> Rights::ColumnsOf(TableId table) const {
  std::set<ColumnId> columns;
  for (const auto& [role, since] : roles_) columns.insert_range(ColumnsGranted(*role, table));
  return columns;
}

bool Rights::HasRole(const std::string& name) const {
  return is_admin() || std::ranges::contains(roles_ | std::views::keys, name, &pb::User::name);
}

void Rights::Require(pb::Level level, const pb::Grant& object) const {
  if (On(object) < level) Refuse(level, Lowercase(pb::Grant::Scope_Name(object.scope())), object.name());
}

void Rights::Require(pb::Level level, const TableDefinition& table, const std::string& schema) const {
  if (OnTableIn(schema, table.id) < level) Refuse(level, KindName(table.kind), DisplayName(table.name));
}

void Rights::RequireAdmin(std::string_view action) const {
  if (!is_admin()) throw Error(sqlstate::kNotAllowed, "permission denied: only an administrator may {}", action);
}

void Rights::Refuse(pb::Level level, std::string_view kind, std::string_view name) const {
  throw Error(sqlstate::kNotAllowed, "permission denied: user \"{}\" needs {} on {} \"{}\"", user_->name(),
              pb::Level_Name(level), kind, name);
}

std::shared_ptr<Snapshot> SeenBy(const Principal& principal, std::shared_ptr<Snapshot> snapshot) {
  Rights rights(snapshot->users(), principal);
  if (rights.is_admin()) return snapshot;
  return std::make_shared<RestrictedSnapshot>(std::move(snapshot), std::move(rights), principal.name);
}

}  // namespace varve::catalog

#include <algorithm>
#include <atomic>
#include <map>

#include "base/error.h"
#include "catalog/access/all_rights.h"
#include "catalog/access/newest_users.h"
#include "catalog/access/open_tables.h"
#include "catalog/access/policies.h"
#include "catalog/access/policy_use.h"
#include "catalog/access/rights.h"
#include "catalog/access/visibility.h"
#include "catalog/files/table_files.h"
#include "catalog/tables/definition.h"

namespace varve::catalog {
namespace {

using Purpose = Visibility::Purpose;

class RestrictedSnapshot final : public Snapshot {
 public:
  RestrictedSnapshot(std::shared_ptr<Snapshot> base, Principal user)
      : base_(std::move(base)),
        user_(std::move(user)),
        visibility_(*base_, base_->version(), {base_->users(), user_}) {}

  const std::shared_ptr<Snapshot>& base() const { return base_; }

  Version version() const override { return base_->version(); }
  // A recent time can name a later version, whose rows may have come after a revocation.
  Version VersionAt(Timestamp time) override {
    const Version at = base_->VersionAt(time);
    if (at <= version()) return at;
    const auto [newest, users] = dynamic_cast<NewestUsers&>(*base_).Newest();
    Heed(newest, users);
    return at;
  }
  std::optional<KnownRequest> FindRequest(const std::string& id) override { return base_->FindRequest(id); }
  std::optional<Version> FindLoad(TableId table, uint64_t file) override { return base_->FindLoad(table, file); }
  std::shared_ptr<const ObjectRecord> ObjectsOf(const TableDefinition& table) override {
    return base_->ObjectsOf(table);
  }
  std::shared_ptr<const FamilyLoads> LoadsOfFamily(const TableName& name, TableId except) override {
    return base_->LoadsOfFamily(name, except);
  }
  std::shared_ptr<const Users> users() override { return base_->users(); }
  std::shared_ptr<const Tags> tags() override { return base_->tags(); }
  std::optional<Fate> FateOf(TableId id, Version newest) override { return base_->FateOf(id, newest); }
  Family FamilyOf(TableId id, Version newest) override { return base_->FamilyOf(id, newest); }
  void EndLookups() override { base_->EndLookups(); }
  void ExpectRewrites() override { base_->ExpectRewrites(); }
  std::shared_ptr<Snapshot> Narrowed(std::span<const TableId> tables) override {
    auto narrow = base_->Narrowed(tables);
    return narrow ? SeenBy(user_, std::move(narrow)) : nullptr;
  }
  std::shared_ptr<const OldViewSources> old_view_sources() override { return base_->old_view_sources(); }
  std::vector<DatedDefinition> DefinitionsOf(TableId id, Version first, Version last) override {
    return base_->DefinitionsOf(id, first, last);
  }

  void HeedRevocations(Snapshot& newer) override {
    if (newer.version() != version()) Heed(newer.version(), newer.users());
  }
  std::shared_ptr<PolicyUse> policy_use() override { return policy_use_; }

  std::shared_ptr<const Table> FindTable(const TableName& name, Version at) override {
    return Visible(base_->FindTable(name, at), at, Purpose::kRead);
  }
  std::shared_ptr<const Table> FindWithAllRowsOpen(const TableName& name, Version at) {
    auto table = Limited(base_->FindTable(name, at), at, Purpose::kRead);
    return table && !table->definition().options.has_row_rule() ? table : nullptr;
  }
  // Clones and restores come this way, and would take hidden columns along.
  std::shared_ptr<const Table> FindTableById(TableId id, Version at) override {
    return Whole(base_->FindTableById(id, at), at);
  }
  std::shared_ptr<const Table> FindDropped(const TableName& name, Version at,
                                           std::span<const TableId> passed_over) override {
    auto table = base_->FindDropped(name, at, passed_over);
    return table ? Whole(table, table->last_change().value_or(0)) : nullptr;
  }

  std::vector<VersionChange> Changes(const TableName& name, Version after, Version through) override {
    std::vector<VersionChange> changes = base_->Changes(name, after, through);
    for (VersionChange& change : changes) {
      change.before = Visible(change.before, change.version - 1, Purpose::kReadChanges);
      change.after = Visible(change.after, change.version, Purpose::kReadChanges);
    }
    return changes;
  }

  std::vector<TableDefinition> ListObjects(Version at) override {
    std::vector<TableDefinition> listed;
    for (TableDefinition& object : base_->ListObjects(at)) {
      if (object.kind == pb::SCHEMA) {
        if (!Holds(OnSchema(object.name.schema))) object.options.clear_comments();
      } else {
        const std::set<ColumnId> open = visibility_.OpenColumns(object, at, Purpose::kRead);
        if (open.empty() || RevokingVisibility(object, at, open)) continue;
        KeepOnly(open, object);
      }
      listed.push_back(std::move(object));
    }
    return listed;
  }

  std::vector<pb::Warehouse> Warehouses() override {
    std::vector<pb::Warehouse> warehouses = base_->Warehouses();
    std::erase_if(warehouses, [&](const auto& other) { return !Holds(OnWarehouse(other.name())); });
    return warehouses;
  }

  std::vector<HistoryEntry> History() override {
    const std::shared_ptr<Visibility> newer = newer_visibility_;
    const bool is_admin = visibility_.rights().is_admin() && (!newer || newer->rights().is_admin());
    std::vector<HistoryEntry> entries = base_->History();
    // An earlier user may have had the name.
    const auto is_own = [&, created = base_->users()->Require(user_.name).created()](const HistoryEntry& entry) {
      return entry.user_name == user_.name && entry.version > created;
    };
    std::map<TableId, bool> readable;
    std::set<TableId> ruled;
    std::erase_if(entries, [&](const HistoryEntry& entry) {
      const TableId id = entry.table_id;
      if (id == 0) return !is_admin && !is_own(entry);
      const auto [known, is_new] = readable.try_emplace(id);
      if (is_new) known->second = visibility_.OpensAnyVersion(id) && (!newer || newer->OpensAnyVersion(id));
      if (is_new && (visibility_.HidesRowsOf(id) || (newer && newer->HidesRowsOf(id)))) ruled.insert(id);
      // Even the user's own OPTIMIZE counts all rows.
      return !known->second || (ruled.contains(id) && (!is_own(entry) || entry.operation == "OPTIMIZE"));
    });
    // A statement may quote what its reader may not see, also of other tables.
    for (HistoryEntry& entry : entries) {
      if (!is_admin && !is_own(entry)) entry.statement.clear();
    }
    return entries;
  }

 private:
  static void KeepOnly(const std::set<ColumnId>& open, TableDefinition& table) {
    if (std::erase_if(table.columns, [&](const pb::Column& column) { return !open.contains(column.id()); }) > 0) {
      table.options.clear_cluster_by();
      DropOptionsOfLostColumns(table);
    }
  }

  void Heed(Version newer, const std::shared_ptr<const Users>& users) {
    newer_visibility_ = std::make_shared<Visibility>(*base_, newer, Rights(users, user_));
    if (users->rights_changed() > version()) policy_use_->newer_users = users;
  }

  bool Holds(const pb::Grant& object) const {
    const std::shared_ptr<Visibility> newer = newer_visibility_;
    return visibility_.rights().On(object) != pb::NONE && (!newer || newer->rights().On(object) != pb::NONE);
  }

  // Null unless some of `open` has been closed since. Hiding it instead would change a table within a transaction.
  std::shared_ptr<Visibility> RevokingVisibility(const TableDefinition& table, Version at,
                                                 const std::set<ColumnId>& open) {
    std::shared_ptr<Visibility> newer = newer_visibility_;
    if (!newer) return nullptr;
    // A later rebuild must not end the transaction's reads. But a table that was gone before it began is open only
    // through the grants on its family, so a revocation of those must reach it.
    const Purpose purpose =
        at < version() && visibility_.IsGone(table.id) ? Purpose::kReadChanges : Purpose::kKeepReading;
    return std::ranges::includes(newer->OpenColumns(table, at, purpose), open) ? nullptr : newer;
  }

  std::shared_ptr<const Table> Visible(std::shared_ptr<const Table> whole, Version at, Purpose purpose) {
    auto table = Limited(std::move(whole), at, purpose);
    if (table && table->definition().options.has_row_rule()) policy_use_->has_given_rule = true;
    return table;
  }

  std::shared_ptr<const Table> Limited(std::shared_ptr<const Table> table, Version at, Purpose purpose) {
    if (!table || table->definition().kind == pb::SCHEMA) return table;
    const TableDefinition& whole = table->definition();
    const std::set<ColumnId> open = visibility_.OpenColumns(whole, at, purpose);
    if (open.empty()) visibility_.Refuse(whole, at);
    if (const auto newer = RevokingVisibility(whole, at, open)) newer->Refuse(whole, at);
    std::optional<pb::RowRule> rule = visibility_.RuleOf(whole, at);
    // A recent time can name such a version. Roles and the policies' subqueries would be older than its rows.
    if (at > version() && (rule || visibility_.HidesRowsOf(whole.id))) {
      throw Error(sqlstate::kWriteConflict,
                  "row policies apply, so table \"{}\" cannot be read at a time after the transaction's snapshot; run "
                  "the transaction again",
                  DisplayName(whole.name));
    }
    if (const std::shared_ptr<Visibility> newer = newer_visibility_) {
      const std::optional<pb::RowRule> next = newer->RuleOf(whole, at);
      if (next && !(rule && AreSame(*rule, *next))) RefuseChangedPolicies(whole);
    }
    if (open.size() == whole.columns.size() && !rule) return table;
    const auto definition = std::make_shared<TableDefinition>(whole);
    if (rule) *definition->options.mutable_row_rule() = *std::move(rule);
    KeepOnly(open, *definition);
    return MakeTable(definition, table->files());
  }

  std::shared_ptr<const Table> Whole(const std::shared_ptr<const Table>& table, Version at) {
    auto seen = Visible(table, at, Purpose::kRead);
    if (seen && seen->definition().columns.size() < table->definition().columns.size())
      visibility_.Refuse(table->definition(), at);
    return seen;
  }

  const std::shared_ptr<Snapshot> base_;
  const Principal user_;
  Visibility visibility_;
  std::atomic<std::shared_ptr<Visibility>> newer_visibility_;
  const std::shared_ptr<PolicyUse> policy_use_ = std::make_shared<PolicyUse>();
};

}  // namespace

std::shared_ptr<Snapshot> WithAllRights(const std::shared_ptr<Snapshot>& snapshot) {
  const auto* restricted = dynamic_cast<const RestrictedSnapshot*>(snapshot.get());
  return restricted ? restricted->base() : snapshot;
}

std::shared_ptr<const Table> FindWithAllRowsOpen(Snapshot& seen, const TableName& name, Version at) {
  try {
    auto table = dynamic_cast<RestrictedSnapshot&>(seen).FindWithAllRowsOpen(name, at);
    return table && table->definition().kind == pb::TABLE ? table : nullptr;
  } catch (const Error&) {
    return nullptr;
  }
}

std::shared_ptr<Snapshot> SeenBy(const Principal& principal, std::shared_ptr<Snapshot> snapshot) {
  if (principal.id == 0) return snapshot;
  return std::make_shared<RestrictedSnapshot>(std::move(snapshot), principal);
}

}  // namespace varve::catalog

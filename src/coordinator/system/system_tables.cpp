#include "coordinator/system/system_tables.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <set>

#include "base/text.h"
#include "base/units.h"
#include "catalog/access/policies.h"
#include "catalog/access/rights.h"
#include "catalog/access/users.h"
#include "catalog/files/masked_file.h"
#include "catalog/find_column.h"
#include "catalog/names.h"
#include "catalog/tables/lineage.h"
#include "catalog/tables/sort_order.h"
#include "catalog/tables/tags.h"
#include "coordinator/system/cells.h"
#include "coordinator/system/query_tables.h"
#include "placement/rendezvous.h"
#include "sql/statement.h"

namespace varve::coordinator {
namespace {

using placement::pb::Member;
using Rows = std::vector<sql::TextRow>;

// Each takes about 600 bytes while the statement runs.
constexpr size_t kMaxListedFiles = 1'000'000;

sql::TextRow Row(const auto&... values) { return {ToCell(values)...}; }

bool MaySee(const SystemScope& scope, const std::string& user) { return scope.only_user.value_or(user) == user; }

bool HidesRows(const catalog::Table& table) { return table.definition().options.has_row_rule(); }

Rows History(const SystemScope& scope) {
  Rows rows;
  for (const catalog::HistoryEntry& entry : scope.snapshot->History()) {
    rows.push_back(Row(entry.version, entry.committed_at, NullIfEmpty(entry.table_name), entry.operation,
                       entry.user_name, NullIfEmpty(entry.request_id), entry.rows_added, entry.rows_removed,
                       entry.readable, NullIfEmpty(entry.statement)));
  }
  return rows;
}

Rows Tags(const SystemScope& scope) {
  Rows rows;
  for (const auto tags = scope.snapshot->tags(); const auto& [name, tag] : tags->all()) {
    rows.push_back(Row(name, tag.version(),
                       tag.created_at_us() != 0 ? ToCell(Timestamp(Duration(tag.created_at_us()))) : Cell(),
                       MaySee(scope, tag.user_name()) ? Cell(tag.user_name()) : Cell(),
                       tag.has_retain_us() ? Cell(FormatDuration(Duration(tag.retain_us()))) : Cell()));
  }
  return rows;
}

Rows Tables(const SystemScope& scope) {
  Rows rows;
  for (const catalog::TableDefinition& definition : scope.snapshot->ListTables(scope.version)) {
    const auto table = scope.snapshot->FindTable(definition.name, scope.version);
    const catalog::pb::TableOptions& options = definition.options;
    const std::vector<std::string> keys = catalog::OrderItems(
        options, [&](catalog::ColumnId id) { return catalog::ColumnWithId(definition.columns, id).name(); });
    const auto count = [&](uint64_t number) { return HidesRows(*table) ? Cell() : ToCell(number); };
    rows.push_back(Row(catalog::DisplayName(definition.name), count(table->row_count()), count(table->file_count()),
                       NullIfEmpty(fmt::to_string(fmt::join(keys, ", "))),
                       options.has_retention_us() ? Cell(FormatDuration(Duration(options.retention_us()))) : Cell(),
                       options.file_rows() > 0 ? ToCell(options.file_rows()) : Cell(), !options.manual_compaction()));
  }
  return rows;
}

Rows Files(const SystemScope& scope) {
  std::vector<std::string> names;
  std::vector<placement::WorkerSeed> seeds;
  for (const auto roster = scope.cluster.roster(); const Member& member : roster->members) {
    if (member.role() != Member::WORKER || member.warehouse() != scope.warehouse) continue;
    if (member.state() != Member::READY) continue;
    names.push_back(member.name());
    seeds.push_back(placement::SeedOf(member.name()));
  }
  Rows rows;
  for (const catalog::TableDefinition& definition : scope.snapshot->ListTables(scope.version)) {
    const auto table = scope.snapshot->FindTable(definition.name, scope.version);
    if (HidesRows(*table)) continue;
    if (rows.size() + table->file_count() > kMaxListedFiles) {
      throw Error(sqlstate::kLimitExceeded, "sys.files lists at most {} files; sys.tables has each table's count",
                  kMaxListedFiles);
    }
    for (const catalog::LiveFile& live : table->Prune({})) {
      const catalog::pb::DataFile& file = live.file;
      const catalog::FileId id = catalog::DataId(file);
      const Cell mask = file.has_mask() ? catalog::DataKey(file.id()) : Cell();
      const Cell owner = names.empty() ? Cell() : names[placement::Owner(id, seeds)];
      rows.push_back(Row(catalog::DisplayName(definition.name), id, file.row_count(), file.bytes(), live.added_version,
                         owner, file.row_groups(), catalog::DataKey(id), file.mask().dead_rows(), mask));
    }
  }
  return rows;
}

Rows Derived(const SystemScope& scope) {
  Rows rows;
  for (const catalog::TableDefinition& table : scope.snapshot->ListTables(scope.version)) {
    const auto found = scope.snapshot->FindTable(table.name, scope.version);
    if (HidesRows(*found)) continue;
    for (const sql::DerivedState& state : scope.derived->List(*found, scope.derived_rights)) {
      // These may tell of other tables, and of other users' queries.
      const Cell definition = scope.only_user ? Cell() : state.definition;
      const Cell error = scope.only_user ? Cell() : NullIfEmpty(state.error);
      const auto share = [&](std::optional<double> value) {
        return value && !scope.only_user ? Cell(fmt::format("{:.3f}", *value)) : Cell();
      };
      rows.push_back(Row(catalog::DisplayName(table.name), state.name,
                         state.kind == catalog::pb::DerivedDefinition::SUMMARY ? "summary" : "sorted copy",
                         !state.is_chosen, definition, state.rows_covered, state.rows, state.files, state.bytes, error,
                         fmt::format("[{}]", fmt::join(state.objects | std::views::transform(catalog::DataKey), ", ")),
                         state.rows_covered > 0, share(state.spares), share(state.costs)));
    }
  }
  return rows;
}

Rows Warehouses(const SystemScope& scope) {
  Rows rows;
  for (const auto& warehouse : scope.snapshot->Warehouses()) {
    const bool scales = warehouse.has_max_size();
    const uint32_t awake = std::max(warehouse.size(), warehouse.size_when_resumed());
    rows.push_back(Row(warehouse.name(), warehouse.size(), scales ? warehouse.min_size() : awake,
                       scales ? warehouse.max_size() : awake, FormatDuration(Duration(warehouse.suspend_after_us()))));
  }
  return rows;
}

Rows Workers(const SystemScope& scope) {
  Rows rows;
  const auto usable = scope.snapshot->Warehouses();
  for (const auto& [member, cache_bytes] : scope.cluster.Workers()) {
    if (scope.only_user && !std::ranges::contains(usable, member.warehouse(), &catalog::pb::Warehouse::name)) continue;
    rows.push_back(Row(member.warehouse(), member.name(), Lowercase(Member::State_Name(member.state())), cache_bytes,
                       member.address(), member.threads()));
  }
  return rows;
}

Rows Pins(const SystemScope& scope) {
  std::set<Cell> own_queries;
  for (const sql::TextRow& query : scope.only_user ? RecentQueries(scope) : Rows()) own_queries.insert(query.front());
  Rows rows;
  for (const pb::Activity& activity : scope.cluster.Pins()) {
    for (const auto& pin : activity.pins()) {
      if (scope.only_user && !own_queries.contains(pin.query_id())) continue;
      rows.push_back(Row(pin.query_id(), activity.coordinator(), pin.version()));
    }
  }
  return rows;
}

Rows Users(const SystemScope& scope) {
  Rows rows;
  if (!scope.only_user) rows.push_back(Row(catalog::kAdminUser, true));
  for (const auto users = scope.snapshot->users(); const catalog::pb::User* user : users->All()) {
    if (user->id() != 0 && MaySee(scope, user->name())) rows.push_back(Row(user->name(), user->admin()));
  }
  return rows;
}

// The last definition of a table that is dropped and has no heir. Its grants open its past, and come back with UNDROP.
std::shared_ptr<const catalog::TableDefinition> Dropped(const catalog::Lineage* lineage) {
  if (!lineage || lineage->last.fate.dropped == catalog::kNever) return nullptr;
  const catalog::Fate& fate = lineage->last.fate;
  if (catalog::IsTemporary(fate.name.schema)) return nullptr;
  auto table = fate.remains ? *fate.remains->definition : catalog::TableDefinition();
  table.name = fate.name;
  return std::make_shared<catalog::TableDefinition>(std::move(table));
}

// `table` is null for a grant on anything else.
Rows RowsOfGrant(const std::string& user, const catalog::pb::Grant& grant, const catalog::TableDefinition* table,
                 bool is_dropped) {
  const bool is_of_column = grant.scope() == catalog::pb::Grant::COLUMN;
  std::string kind = Lowercase(catalog::pb::Grant::Scope_Name(grant.scope()));
  if (is_dropped) kind = is_of_column ? "column of dropped table" : "dropped table";
  std::string name = table ? catalog::DisplayName(table->name) : grant.name();
  if (table && is_of_column) {
    const auto column = std::ranges::find(table->columns, std::stoul(grant.name()), &catalog::pb::Column::id);
    if (column == table->columns.end()) return {};
    name += "." + column->name();
  }
  std::vector<std::string> held = catalog::NamesOfActions(grant.actions());
  if (grant.level() != catalog::pb::NONE) held.push_back(catalog::pb::Level_Name(grant.level()));
  Rows rows;
  for (const std::string& privilege : held) rows.push_back(Row(user, kind, name, Lowercase(privilege)));
  return rows;
}

Rows Grants(const SystemScope& scope) {
  using catalog::pb::Grant;
  catalog::Snapshot& snapshot = *scope.snapshot;
  std::map<catalog::TableId, catalog::TableDefinition> live;
  const std::vector<catalog::TableDefinition> objects = snapshot.ListObjects(snapshot.now());
  for (const catalog::TableDefinition& table : objects) live[table.id] = table;
  catalog::Lineages lineages(snapshot, snapshot.version());
  Rows rows;
  std::set<sql::TextRow> listed;
  const auto add = [&](const Rows& more) {
    std::ranges::copy_if(more, std::back_inserter(rows), [&](const auto& row) { return listed.insert(row).second; });
  };
  for (const auto users = snapshot.users(); const catalog::pb::User* user : users->All()) {
    if (user->id() != 0 && !MaySee(scope, user->name())) continue;
    for (const catalog::pb::Membership& role : user->roles())
      rows.push_back(Row(user->name(), "role", role.role(), "member"));
    for (const Grant& grant : user->grants()) {
      const catalog::TableId id = grant.table_id();
      if (id == 0 || live.contains(id)) {
        add(RowsOfGrant(user->name(), grant, id == 0 ? nullptr : &live.at(id), /*is_dropped=*/false));
      } else if (const catalog::Lineage* lineage = lineages.Of(id); lineage && lineage->last.id == id) {
        if (const auto dropped = Dropped(lineage))
          add(RowsOfGrant(user->name(), grant, dropped.get(), /*is_dropped=*/true));
      }
    }
  }
  for (const catalog::TableDefinition& table : objects) {
    for (const auto& [user, grant] : catalog::NewGrantsOn(table)) {
      if (user == catalog::kEveryone || MaySee(scope, user))
        add(RowsOfGrant(user, grant, &table, /*is_dropped=*/false));
    }
  }
  return rows;
}

struct Definition {
  const char* name;
  Rows (*rows)(const SystemScope&);
  std::vector<std::pair<std::string, std::string>> columns;
};

std::vector<Definition> Definitions() {
  constexpr const char* kText = "VARCHAR";
  constexpr const char* kNumber = "BIGINT";
  constexpr const char* kTime = "TIMESTAMP WITH TIME ZONE";
  // clang-format off
  return {
      {"queries", RecentQueries, ColumnsOfQueries()},
      {"history", History,
       {{"version", kNumber}, {"committed_at", kTime}, {"table_name", kText}, {"operation", kText},
        {"user_name", kText}, {"request_id", kText}, {"rows_added", kNumber}, {"rows_removed", kNumber},
        {"readable", "BOOLEAN"}, {"statement", kText}}},
      {"tags", Tags,
       {{"name", kText}, {"version", kNumber}, {"created_at", kTime}, {"user_name", kText}, {"retain", kText}}},
      {"tables", Tables,
       {{"table_name", kText}, {"row_count", kNumber}, {"file_count", kNumber}, {"cluster_by", kText},
        {"retention", kText}, {"file_rows", kNumber}, {"auto_compact", "BOOLEAN"}}},
      {"files", Files,
       {{"table_name", kText}, {"file_id", kNumber}, {"row_count", kNumber}, {"bytes", kNumber},
        {"added_version", kNumber}, {"owner", kText}, {"row_groups", kNumber}, {"object_key", kText},
        {"masked_rows", kNumber}, {"mask_key", kText}}},
      {"derived", Derived,
       {{"table_name", kText}, {"name", kText}, {"kind", kText}, {"declared", "BOOLEAN"}, {"definition", kText},
        {"rows_covered", kNumber}, {"row_count", kNumber}, {"file_count", kNumber}, {"bytes", kNumber},
        {"error", kText}, {"object_keys", "VARCHAR[]"}, {"serves_now", "BOOLEAN"}, {"spares", "DOUBLE"},
        {"costs", "DOUBLE"}}},
      {"warehouses", Warehouses, {{"name", kText}, {"size", kNumber}, {"min_size", kNumber}, {"max_size", kNumber}, {"suspend_after", kText}}},
      {"workers", Workers,
       {{"warehouse", kText}, {"name", kText}, {"state", kText}, {"cache_bytes", kNumber}, {"address", kText},
        {"threads", kNumber}}},
      {"users", Users, {{"user_name", kText}, {"admin", "BOOLEAN"}}},
      {"grants", Grants, {{"user_name", kText}, {"scope", kText}, {"object_name", kText}, {"level", kText}}},
      {"pins", Pins, {{"query_id", kText}, {"coordinator", kText}, {"version", kNumber}}},
  };
  // clang-format on
}

}  // namespace

sql::SystemTables SystemTables(SystemScope scope) {
  return sql::SystemTables([shared = std::make_shared<const SystemScope>(std::move(scope))] {
    static const std::vector<Definition> definitions = Definitions();
    std::vector<sql::SystemTable> tables;
    tables.reserve(definitions.size() + 1);
    for (const Definition& table : definitions) {
      tables.push_back({table.name, table.columns, [shared, rows = table.rows] { return rows(*shared); }});
      // A policy means the same for every reader, so it sees all users, as it does in pg_roles.
      if (table.rows != Users) continue;
      tables.back().rows_in_policy = [shared] {
        SystemScope whole = *shared;
        whole.only_user.reset();
        return Users(whole);
      };
    }
    tables.push_back(
        {.name = sql::kQueryHistoryTable, .columns = ColumnsOfQueries(), .stored = ArchivedQueries(shared)});
    return tables;
  });
}

}  // namespace varve::coordinator

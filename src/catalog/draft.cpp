#include "catalog/draft.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "base/units.h"
#include "catalog/limits.h"
#include "catalog/names.h"
#include "catalog/warehouses.h"

namespace varve::catalog {
namespace {

constexpr std::string_view kDuplicateColumn = "42701";
constexpr std::string_view kInvalidDefinition = "42P16";

void CheckName(std::string_view what, const std::string& name) {
  if (name.empty()) throw Error(kInvalidDefinition, "a {} needs a name", what);
  if (name.size() > kMaxNameBytes) {
    throw Error(sqlstate::kLimitExceeded, "a {} name may have at most {} bytes", what, kMaxNameBytes);
  }
}

void CheckColumns(const std::vector<pb::Column>& columns) {
  if (columns.empty()) throw Error(kInvalidDefinition, "a table needs at least one column");
  if (columns.size() > kMaxColumns) {
    throw Error(sqlstate::kLimitExceeded, "a table may have at most {} columns", kMaxColumns);
  }
  std::set<std::string> names;
  std::set<ColumnId> ids{0};
  for (const pb::Column& column : columns) {
    CheckName("column", column.name());
    if (!names.insert(Lowercase(column.name())).second) {
      throw Error(kDuplicateColumn, "column \"{}\" is given more than once", column.name());
    }
    if (!ids.insert(column.id()).second) {
      throw Error(kInvalidDefinition, "column \"{}\" has no ID of its own", column.name());
    }
  }
}

void CheckOptions(const TableDefinition& table) {
  for (const ColumnId id : table.options.cluster_by()) {
    if (!std::ranges::contains(table.columns, id, &pb::Column::id)) {
      throw Error(sqlstate::kUndefinedColumn, "cluster_by names a column that \"{}\" does not have", table.name.name);
    }
  }
  if (const Duration retention(table.options.retention_us()); retention < 0s || retention > kMaxRetention) {
    throw Error(sqlstate::kInvalidParameter, "retention must be from 0 to {}", FormatDuration(kMaxRetention));
  }
}

void SetOptions(TableChange& change, const pb::Operation::SetOptions& set) {
  pb::TableOptions& options = change.definition.options;
  if (set.cluster_by()) *options.mutable_cluster_by() = set.options().cluster_by();
  if (set.retention()) options.clear_retention_us();
  if (set.retention() && set.options().has_retention_us()) options.set_retention_us(set.options().retention_us());
  if (set.file_rows()) options.set_file_rows(set.options().file_rows());
  if (set.manual_compaction()) options.set_manual_compaction(set.options().manual_compaction());
  change.redefined = true;
  CheckOptions(change.definition);
}

void AddLabel(std::vector<std::string>& labels, const std::string& label) {
  if (!std::ranges::contains(labels, label)) labels.push_back(label);
}

class Drafter {
 public:
  Drafter(const TableFinder& find_table, std::vector<pb::Warehouse> warehouses)
      : find_table_(find_table), draft_{.warehouses = std::move(warehouses)} {}

  void Add(const pb::Operation& operation) {
    if (ChangeWarehouses(draft_.warehouses, operation)) {
      AddLabel(draft_.warehouse_labels, operation.label());
      return;
    }
    TableChange& change = operation.has_create_table() ? Create(operation) : Existing(operation.table());
    AddLabel(change.labels, operation.label());
    if (operation.has_drop_table()) change.dropped = true;
    if (operation.has_truncate()) change.truncated = true;
    if (operation.has_drop_table() || operation.has_truncate()) change.files.clear();
    if (operation.has_set_options()) SetOptions(change, operation.set_options());
    for (const pb::NewFile& file : operation.append().files()) change.files.push_back(&file);
  }

  Draft Finish() && {
    std::erase_if(draft_.tables, [](const TableChange& change) { return change.dropped && !change.base; });
    return std::move(draft_);
  }

 private:
  static TableName NameOf(const pb::TableRef& table) {
    if (!table.schema().empty() && Lowercase(table.schema()) != kDefaultSchema) {
      throw Error(sqlstate::kUndefinedSchema, "schema \"{}\" does not exist", table.schema());
    }
    return {.name = table.name()};
  }

  TableChange& Start(TableChange change) {
    latest_[KeyOf(change.definition.name)] = draft_.tables.size();
    return draft_.tables.emplace_back(std::move(change));
  }

  TableChange* Find(const TableName& name) {
    if (const auto known = latest_.find(KeyOf(name)); known != latest_.end()) {
      TableChange& change = draft_.tables[known->second];
      return change.dropped ? nullptr : &change;
    }
    const auto base = find_table_(name);
    return base ? &Start({base, base->definition()}) : nullptr;
  }

  TableChange& Existing(const pb::TableRef& table) {
    TableChange* change = Find(NameOf(table));
    if (!change) throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", table.name());
    if (change->definition.id != table.id()) {
      throw Error(sqlstate::kWriteConflict, "table \"{}\" was dropped and created again meanwhile", table.name());
    }
    return *change;
  }

  TableChange& Create(const pb::Operation& operation) {
    const auto& create = operation.create_table();
    TableDefinition table{
        0, NameOf(operation.table()), {create.columns().begin(), create.columns().end()}, create.options()};
    CheckName("table", table.name.name);
    if (Find(table.name)) throw Error(sqlstate::kDuplicateTable, "table \"{}\" already exists", table.name.name);
    CheckColumns(table.columns);
    CheckOptions(table);
    return Start({.definition = std::move(table), .redefined = true});
  }

  const TableFinder& find_table_;
  Draft draft_;
  std::map<NameKey, size_t> latest_;
};

}  // namespace

uint64_t TableChange::rows_added() const {
  uint64_t rows = 0;
  for (const pb::NewFile* file : files) rows += file->file().row_count();
  return rows;
}

Draft MakeDraft(const pb::Write& write, const TableFinder& find_table, std::vector<pb::Warehouse> warehouses) {
  Drafter drafter(find_table, std::move(warehouses));
  for (const pb::Operation& operation : write.operations()) {
    if (operation.kind_case() == pb::Operation::KIND_NOT_SET) {
      throw Error(sqlstate::kNotSupported, "the write has an operation of no known kind");
    }
    drafter.Add(operation);
  }
  return std::move(drafter).Finish();
}

}  // namespace varve::catalog

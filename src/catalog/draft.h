#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/snapshot.h"

namespace varve::catalog {

// The net effect of a write on one table.
struct TableChange {
  std::shared_ptr<const Table> base;  // Null for a table that the write creates.
  TableDefinition definition;
  bool redefined = false;
  bool dropped = false;
  bool truncated = false;
  std::vector<const pb::NewFile*> files;  // Point into the write.
  std::vector<std::string> labels;

  uint64_t rows_added() const;
  uint64_t rows_removed() const { return base && (dropped || truncated) ? base->row_count() : 0; }
  uint64_t row_count() const { return (base ? base->row_count() : 0) - rows_removed() + rows_added(); }
  uint64_t file_count() const { return (base && !dropped && !truncated ? base->file_count() : 0) + files.size(); }
};

// A write that has been checked and can no longer fail, ready to be committed or shown to its own transaction.
struct Draft {
  std::vector<TableChange> tables;  // A table that is dropped comes before one that takes its name.
  std::vector<pb::Warehouse> warehouses;
  std::vector<std::string> warehouse_labels;  // Empty if the warehouses are unchanged.
};

using TableFinder = std::function<std::shared_ptr<const Table>(const TableName&)>;

// Throws the error of the first operation that is not allowed.
Draft MakeDraft(const pb::Write& write, const TableFinder& find_table, std::vector<pb::Warehouse> warehouses);

}  // namespace varve::catalog

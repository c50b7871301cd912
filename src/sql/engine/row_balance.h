#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sql/engine/engine.h"
#include "sql/net_changes.h"
#include "sql/summary/probe.h"

namespace varve::sql {

// The rows that some changes of a table have added and removed, set off against each other. A row is its values and its
// _loaded_version, whichever file has it, so the balance can be applied to another table whose files have since been
// merged or masked. Its queries read only the files that the changes touched.
class RowBalance {
 public:
  // It reads every file by this table's columns, whose IDs all the others must share.
  explicit RowBalance(const catalog::Table& table);

  void Add(const catalog::Table& before, const catalog::Table& after);
  // This is how many more rows were added than removed.
  int64_t net_rows() const { return net_rows_; }

  // Gives a DELETE of the table that takes at least every copy of each row with a negative balance, or nothing if there
  // is no such row. None of them was loaded after `last_loaded`. The DELETE needs `files()` in its context.
  std::optional<Change> Removal(Engine& engine, StatementContext context, catalog::Version last_loaded) const;
  std::shared_ptr<const NetChanges> files() const { return std::make_shared<NetChanges>(scan_); }

  // Gives each row with a positive balance that many times, with the columns that files of `written()` have.
  Probe Additions() const;
  // This is the table with _loaded_version as a column of its own.
  const catalog::TableDefinition& written() const { return written_; }

  // Describes one row with a negative balance, by its first values.
  std::string DescribeRemoved(Engine& engine, StatementContext context) const;

 private:
  // Gives the SQL for the rows that meet the condition, as c0, c1 and so on, with their balance as `net`.
  std::string Balances(std::string_view condition = "true") const;
  size_t loaded_place() const { return written_.columns.size() - 1; }

  catalog::TableDefinition written_;
  pb::TableScan scan_;
  std::set<catalog::ColumnId> keys_;  // A removal finds its rows by these, and tells them apart by a hash of the rest.
  int64_t net_rows_ = 0;
  bool has_removals_ = false;
};

}  // namespace varve::sql

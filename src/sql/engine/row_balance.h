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

  // Files that were rewritten have many rows that cancel out. To read those only once, write the result of Condensation
  // as files of `condensed()`, and pass them to Condense, which puts them in the place of all earlier files.
  bool has_removals() const { return has_removals_; }
  Probe Condensation() const;
  const catalog::TableDefinition& condensed() const { return condensed_; }
  void Condense(const std::vector<catalog::pb::NewFile>& files);

  // Call these after Condense. The first counts the rows with a negative balance.
  uint64_t CountRemoved(Engine& engine, StatementContext context) const;
  // This gives each of those rows once as removed and once as added, for further files to pass to Condense. They change
  // no balance, but Removal then takes the rows. See RowConflicts::ChangedRows for the columns of `rows`.
  Probe RemovedAndAdded(Probe rows) const;

  // Gives a DELETE of the table that takes at least every copy of each row with a negative balance, or nothing if there
  // is no such row. Call it after Condense. The DELETE needs `files()` in its context.
  std::optional<Change> Removal(Engine& engine, StatementContext context) const;
  std::shared_ptr<const NetChanges> files() const { return std::make_shared<NetChanges>(scan_); }

  // Gives each row with a positive balance that many times, with the columns that files of `written()` have.
  Probe Additions() const;
  // This is the table with _loaded_version as a column of its own.
  const catalog::TableDefinition& written() const { return written_; }

 private:
  // Gives the SQL for the distinct rows, as c0, c1 and so on, with their balance as `net`.
  std::string Balances() const;
  // Gives the places of the scan's columns that make up a row.
  std::vector<size_t> ValuePlaces() const;
  size_t count_place() const { return written_.columns.size(); }

  catalog::TableDefinition written_;
  catalog::TableDefinition condensed_;  // It has a further column, which says how often each row counts.
  pb::TableScan scan_;
  std::set<catalog::ColumnId> keys_;  // A removal finds its rows by these, and tells them apart by a hash of the rest.
  int64_t net_rows_ = 0;
  bool has_removals_ = false;
};

}  // namespace varve::sql

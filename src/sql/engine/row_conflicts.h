#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/engine/engine.h"
#include "sql/summary/probe.h"

namespace varve::sql {

// One commit that did more to a table's rows than load new ones.
struct Revision {
  std::shared_ptr<const catalog::Table> before;
  std::shared_ptr<const catalog::Table> after;
  std::optional<uint64_t> removed_rows;       // Its statements deleted or updated so many, if that is known.
  std::vector<catalog::ColumnId> unassigned;  // They are known to have assigned none of these columns.
};

// Compares what two tables have done to the rows of a common version, the base. At most one of them, the altered one,
// has changed its columns since. The other is the steady one.
//
// Nothing is netted across commits, so a row counts as changed even if another has since come to equal it. Within a
// commit, an updated row that equals another's earlier values looks like one that a rewritten file has only carried.
// The commit's count of removed rows shows if there are any. Each row of the files that it replaced then counts as
// changed, if the commit has visibly changed a row of the same load, unless the columns that it did not assign tell the
// row from all others. Values alone prove nothing, since an update may permute a unique column.
class RowConflicts {
 public:
  struct SharedRows {
    int64_t count = 0;
    std::string example;
    bool may_be_carried = false;  // Some rows have counted only because of their file and their load.
  };

  RowConflicts(Engine& engine, std::function<StatementContext()> new_context,
               std::shared_ptr<const catalog::Table> base, catalog::Version base_version)
      : engine_(engine), new_context_(std::move(new_context)), base_(std::move(base)), base_version_(base_version) {}

  // Finds rows of the base that both have deleted or updated. Each side's revisions come in their order.
  std::optional<SharedRows> FindChangedByBoth(std::span<const Revision> steady,
                                              std::span<const Revision> altered) const;
  // Gives the name of one of these columns of the base in which the steady table has written since. A new row with
  // NULL there has written nothing.
  std::optional<std::string> FindWritten(const catalog::Table& steady, std::span<const Revision> revisions,
                                         const std::vector<catalog::pb::Column>& columns) const;
  // Gives the rows of the base that these revisions have deleted or updated. Its columns are c0, c1 and so on: those
  // that are given, _loaded_version, and the places of numbers.
  Probe ChangedRows(std::span<const Revision> revisions, std::vector<catalog::pb::Column> columns) const;
  // Counts the rows that the steady table has gained since the base.
  int64_t CountNewRows(const catalog::Table& steady) const;

 private:
  struct Side;

  pb::TableScan ScanOfSteps(std::span<const Revision> revisions, std::vector<catalog::pb::Column> columns) const;
  Side Read(std::span<const Revision> revisions, std::vector<catalog::pb::Column> columns) const;
  std::string ChangedRowsOf(const Side& side, int input, const std::vector<catalog::ColumnId>& ids) const;
  pb::TableScan ScanSinceBase(const catalog::Table& steady, std::vector<catalog::pb::Column> columns) const;

  Engine& engine_;
  const std::function<StatementContext()> new_context_;
  const std::shared_ptr<const catalog::Table> base_;
  const catalog::Version base_version_;
};

}  // namespace varve::sql

#pragma once

#include <map>
#include <mutex>

#include "load/periods.h"
#include "load/row_origins.h"
#include "load/table_sort.h"

namespace varve::load {

// Sorts a table's rows by their period and then by cluster_by, and cuts the files where periods end.
class PeriodSort {
 public:
  // The target has `most_rows`, and its table a period. It must outlive this.
  PeriodSort(const WriteTarget& target, size_t shares, TableSort::Tools tools);

  // Different shares may be added at once. After the table's columns, each row has a BIGINT: its number for RowOrigins.
  void Add(size_t share, const RowSource& rows);
  bool PrepareToWrite() { return sort_.PrepareToWrite(); }
  std::vector<catalog::pb::NewFile> Write(const PeriodCuts& cuts, RowOrigins& origins);

 private:
  const catalog::TableDefinition& table_;
  const duckdb::vector<duckdb::LogicalType> types_;  // The table's, and then those of the period and the row's number.
  TableSort sort_;
  std::mutex mutex_;
  std::map<int64_t, uint64_t> rows_;  // Of each period.
};

}  // namespace varve::load

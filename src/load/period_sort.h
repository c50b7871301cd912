#pragma once

#include <map>
#include <mutex>

#include "load/periods.h"
#include "load/row_origins.h"
#include "load/sort/sorter.h"
#include "load/write/table_writer.h"

namespace varve::load {

// Sorts a table's rows by their period and then by cluster_by, and cuts the files where periods end.
class PeriodSort {
 public:
  // `table` has a period, and must outlive this.
  PeriodSort(const catalog::TableDefinition& table, const SortLimits& limits, ThreadPool& pool,
             const std::filesystem::path& scratch_dir, const Cancellation& cancel);

  // Thread-safe. After the table's columns, each row has a BIGINT: its number for RowOrigins.
  void Add(const RowSource& rows);
  Sorter& sorter() { return sorter_; }
  std::vector<catalog::pb::NewFile> Write(const PeriodCuts& cuts, TableWriter& writer, RowOrigins& origins);

 private:
  const catalog::TableDefinition& table_;
  const Cancellation& cancel_;
  const duckdb::vector<duckdb::LogicalType> types_;  // The table's, and then those of the period and the row's number.
  Sorter sorter_;
  std::mutex mutex_;
  std::map<int64_t, uint64_t> rows_;  // Of each period.
};

}  // namespace varve::load

#pragma once

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Whether a sort order or derived files leave the scan that drives `rows` so few rows of each of its `files` that
// keeping a partial aggregate of each would cost more than the scan. See journal/skimmed-scans.md.
inline bool SkimsFiles(duckdb::LogicalOperator& rows, size_t files) {
  if (!rows.children.empty()) return SkimsFiles(*rows.children[0], files);
  constexpr size_t kManyFiles = 8;
  constexpr uint64_t kRowsWorthABatch = 100'000;
  const TableScanData* data = AsTableScan(rows);
  return data && data->table &&
         ((data->table->definition().options.has_period() && files >= kManyFiles) || !data->conditions) &&
         rows.estimated_cardinality < kRowsWorthABatch * files;
}

}  // namespace varve::sql

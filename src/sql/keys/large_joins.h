#pragma once

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <utility>
#include <vector>

#include "sql/logical/plan_tree.h"
#include "sql/short_cuts.h"

namespace varve::sql {

// A join of two scans of large tables, seen in one direction. The join has no use for a row of `target` unless a row
// that `source` gives has the same keys, so any other may be dropped as it is scanned.
struct LargeJoin {
  duckdb::LogicalComparisonJoin* join = nullptr;
  duckdb::LogicalGet* source = nullptr;
  duckdb::LogicalGet* target = nullptr;
  std::vector<std::pair<duckdb::idx_t, duckdb::idx_t>> keys;  // These are positions among each scan's columns.
};

// For an optimised plan. The lower joins come first. It leaves out tables that policies bind, and scans that summaries
// may serve, whose cells are no rows.
std::vector<LargeJoin> FindLargeJoins(duckdb::LogicalOperator& plan, const ShortCuts& short_cuts);

// Returns the column of the scan's table that has the name and the type of `other`, or null.
const catalog::pb::Column* NamesakeIn(duckdb::LogicalGet& scan, const catalog::pb::Column& other);

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql {

// Gives scans the ranges of columns that pruning has inferred from the filters above them, such as `year(seen) = 2026`.
// Workers skip row groups and rows by those. No answer changes, since the filters stay.
void PushImpliedRanges(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

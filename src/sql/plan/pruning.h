#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql {

// Gives each Varve scan of an optimised plan the files that its filters may match. The filters stay in the plan.
void PruneScans(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

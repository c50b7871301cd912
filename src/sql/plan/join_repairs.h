#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql {

// When DuckDB 1.4.3 builds on the kept side of a semi or anti join, one match counts for every row with the same key,
// whatever the join's other conditions say of it. This turns such joins of an optimised plan back round.
void RepairJoins(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/operator/logical_comparison_join.hpp>

namespace varve::sql {

// DuckDB answers EXISTS by joining the subquery to the outer query's distinct values, and the result to its rows. Where
// the subquery uses those values only in comparisons, this makes one semi or anti join of that. False if it cannot.
bool JoinExistsDirectly(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& correlated);

}  // namespace varve::sql

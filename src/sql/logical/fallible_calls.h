#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql {

// DuckDB applies a function to a column's whole dictionary, with the values that a WHERE or CASE has set aside, unless
// it says that it can fail. Many that can, such as json_extract, do not say so. The marks do not survive optimising or
// serialising, so call this last, wherever the plan runs.
void MarkFallibleCalls(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql {

// Steers a plan's expressions around faults in how DuckDB 1.4.3 evaluates them. The repairs do not survive optimising
// or serialising, so call it last, wherever the plan runs.
void RepairExpressions(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

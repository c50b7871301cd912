#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql {

// Steers a bound plan's expressions around faults in DuckDB 1.4.3's optimiser.
void RepairForOptimizer(duckdb::LogicalOperator& plan);

// Steers them around faults in how it evaluates them. The repairs do not survive optimising
// or serialising, so call it last, wherever the plan runs.
void RepairForEvaluation(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

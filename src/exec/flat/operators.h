#pragma once

#include <duckdb/execution/physical_plan_generator.hpp>

#include "sql/logical/plan_tree.h"

// Joins, windows and sorts for one partition of a shuffle. A partition is small, so they hold it as plain arrays, and
// show its rows by number instead of copying them. They cannot spill: a run that gets 53200 is for DuckDB's operators.
namespace varve::exec::flat {

// Puts them in the place of the operators that they can stand for. False if there are none.
bool UseOperators(sql::OperatorPtr& plan);

// The first of each pair says whether the second applies, which takes the operator once its columns are resolved.
bool CanJoin(duckdb::LogicalOperator& join);
duckdb::PhysicalOperator& PlanJoin(duckdb::PhysicalPlanGenerator& planner, duckdb::LogicalOperator& join);
bool CanComputeWindow(duckdb::LogicalOperator& window);
duckdb::PhysicalOperator& PlanWindow(duckdb::PhysicalPlanGenerator& planner, duckdb::LogicalOperator& window);
bool CanSort(duckdb::LogicalOperator& sort);
duckdb::PhysicalOperator& PlanSort(duckdb::PhysicalPlanGenerator& planner, duckdb::LogicalOperator& sort);

}  // namespace varve::exec::flat

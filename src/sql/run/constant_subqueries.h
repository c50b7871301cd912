#pragma once

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// In the filters of a bound plan, puts `x` in the place of `(SELECT x)` if it is constant for the statement. Tools
// write relative dates so, and as a join they would prune nothing.
void InlineConstantSubqueries(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

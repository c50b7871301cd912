#pragma once

#include "sql/logical/plan_tree.h"
#include "sql/short_cuts.h"

namespace varve::sql {

// In a JOIN b USING (k) WHERE a.k = 5, the optimiser also filters b by that constant. This does the same with the open
// conditions of an optimised plan, where that spares reading a larger table.
void CarryOverJoins(duckdb::LogicalOperator& plan, const ShortCuts& short_cuts);

}  // namespace varve::sql

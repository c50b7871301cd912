#pragma once

#include "sql/logical/plan_tree.h"
#include "sql/short_cuts.h"

// BI tools write a chain of left joins in the order of their model, and DuckDB keeps the order of outer joins:
//
//   FROM orders LEFT JOIN lines USING (order_id) LEFT JOIN brands USING (brand_id) WHERE brands.name = 'X'
//
// So all orders would be joined to their lines before the brand dropped most of them.
namespace varve::sql {

// For a bound plan. It moves the joins to small tables that a filter reads in front of the left joins to large tables
// that they do not depend on.
void FilterBeforeLargeJoins(OperatorPtr& plan, const ShortCuts& short_cuts);

}  // namespace varve::sql

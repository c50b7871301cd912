#pragma once

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Changes to a bound plan that suit a warehouse, where scanning again costs less than moving rows. They go before the
// optimiser, which then pushes filters and columns down into each copy.
void RewriteForScans(duckdb::Binder& binder, OperatorPtr& plan);

}  // namespace varve::sql

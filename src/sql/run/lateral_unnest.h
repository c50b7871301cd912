#pragma once

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// DuckDB plans FROM t, unnest(t.a) as a join of t with its own distinct arrays, which reverses each array's elements.
// This unnests each row where it is instead. It goes before the optimiser.
void UnnestInPlace(OperatorPtr& plan);

}  // namespace varve::sql

#pragma once

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// For an optimised plan. A slowly changing dimension is joined by its key and a window whose end may be open:
//
//   LEFT JOIN prices p ON p.id = s.id AND s.at >= p.since AND (s.at < p.until OR p.until IS NULL)
//
// Because of the OR, DuckDB would try every pair of rows. This puts comparisons of the two sides in its place, so that
// the join is one by keys, which can be hashed, partitioned and fused.
void CompareWithOpenEnds(duckdb::ClientContext& connection, OperatorPtr& plan);

}  // namespace varve::sql

#pragma once

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// For an optimised plan that has its constants but no files yet. Where a join keeps only the rows with a partner in a
// small table, the scan of the larger one gets the keys that pass as a filter. If the join did nothing else it goes,
// and otherwise that filter is optional. The plan then holds only for these tables' present rows.
void ApplyKeySets(duckdb::ClientContext& connection, OperatorPtr& plan);

}  // namespace varve::sql

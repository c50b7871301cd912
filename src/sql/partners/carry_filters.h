#pragma once

#include <vector>

#include "sql/logical/plan_tree.h"
#include "sql/summary/probes.h"

namespace varve::sql {

// For an optimised plan that has no files yet. Where two large tables are joined, it gives one's scan the filters of
// the other's that follow from their agreements:
//
//   FROM orders JOIN lines USING (order_id) WHERE orders.shop = 7      also reads only the lines of shop 7
//
// Returns the joins whose two sides now pick the same values, so that one's keys would filter the other little.
std::vector<const duckdb::LogicalOperator*> CarryFiltersToPartners(duckdb::ClientContext& connection, Probes& probes,
                                                                   duckdb::LogicalOperator& plan);

}  // namespace varve::sql

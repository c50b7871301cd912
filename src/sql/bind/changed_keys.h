#pragma once

#include "sql/bind/bound_query.h"
#include "sql/change_scan.h"

// A change by a join can affect only the rows that have one of the other side's keys. So those are found first, by a
// query of their own. They then prune the changed table, and are all that the statement has read of it.
//
// Both functions take the optimised plan of a statement that names `changed` once.
namespace varve::sql {

// Makes `query` give the keys and sets `scan.key_columns`, unless it has no such join or the other side is large.
// That side must give the same rows in each run.
void KeepJoinKeys(BoundQuery& query, const catalog::Table& changed, ChangeScan& scan);

// Lets the scan skip the row groups that lie outside `scan.keys`.
void FilterByKeys(duckdb::LogicalOperator& plan, const catalog::Table& changed, const ChangeScan& scan);

}  // namespace varve::sql

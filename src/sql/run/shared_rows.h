#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql {

// Makes an EXCEPT of two versions of a table, or of a table and its clone, cost what differs. If both sides do the same
// to each row, the files that both have give both the same rows, so neither reads them. Without ALL, those rows still
// take out their equals, and only the left side can do without them.
//
// It must come before the scans are pruned, or anything else takes them for whole tables.
void LeaveOutSharedRows(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan);

}  // namespace varve::sql

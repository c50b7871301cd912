#pragma once

#include "sql/logical/plan_tree.h"
#include "sql/watched_table.h"

// A write to a small table must not void what is kept of the large ones that are joined to it, unless it changes a
// column that was read. So such tables are known by their content, not by their files.
namespace varve::sql {

// HeldRows::content, or nothing if the columns cannot be held. See also kVisibleRows.
std::string ContentOf(duckdb::ClientContext& connection, const std::shared_ptr<const catalog::Table>& table,
                      const TableColumns& columns);

// For a plan that has no files yet. If results are reused, gives the scans of its small tables their content.
void NameContents(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan);
// Whether or not they are, and also for its largest table.
void NameAllContents(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan);

}  // namespace varve::sql

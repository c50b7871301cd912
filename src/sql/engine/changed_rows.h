#pragma once

#include <string>
#include <vector>

#include "sql/engine/engine.h"
#include "sql/summary/probe.h"

// These are the parts of probes that compare the rows of a table's versions by value.
namespace varve::sql {

// Gives a scan of no files yet. It has the stored columns of `table`, and then `change`.
pb::TableScan ScanOfChanges(const catalog::TableDefinition& table);

// Adds the rows that only `after` may have with `change`, and those that only `before` may have with its negative.
void AddChanges(pb::TableScan& scan, const catalog::Table& before, const catalog::Table& after, int64_t change = 1);

// Gives the SQL for that column of the scan, and for its text too if values that compare as equal may differ.
std::vector<std::string> ComparedAt(const pb::TableScan& scan, size_t place);

// Gives all rows of a small result.
std::vector<std::vector<duckdb::Value>> RowsOf(Engine& engine, const Probe& query, StatementContext context);

// Describes a row by its first values.
std::string DescribeRow(const std::vector<catalog::pb::Column>& columns, const std::vector<duckdb::Value>& values);

}  // namespace varve::sql

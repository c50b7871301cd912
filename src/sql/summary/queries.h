#pragma once

#include <functional>
#include <string>
#include <vector>

#include "sql/summary/definitions.h"

// The SQL, for DuckDB's dialect and UTC, by which summaries are built and checked.
namespace varve::sql {

// Gives what may follow FROM to read that table.
using TableText = std::function<std::string(const SummaryLookUp&)>;

std::string TableByName(const SummaryLookUp& look_up);
std::string CallOf(const Measure& measure);

// The columns and order of a summary's files.
catalog::TableDefinition LayoutOfCells(const pb::Summary& summary, const catalog::TableDefinition& table);
// Gives those columns, for the rows that meet the condition. Each look-up must find at most one row.
std::string CellsQuery(const pb::Summary& summary, const catalog::TableDefinition& table,
                       const std::string& condition = "true");
// Gives a row with a BOOLEAN for each key: whether some value of the column occurs in several of its classes.
std::string SpreadsQuery(const pb::Summary& summary, const catalog::TableDefinition& table, catalog::ColumnId counted);
// Gives each `member` for which the look-up finds a row, with a text for its `class`.
std::string ClassesQuery(const SummaryLookUp& look_up, const TableText& table_text);

}  // namespace varve::sql

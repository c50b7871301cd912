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
// Gives a text that names all that the look-up finds for any value, or NULL if it can find several rows for one.
std::string DigestQuery(const SummaryLookUp& look_up, const TableText& table_text);
// A digest has a hash for each *bucket* of classes. Gives those that differ, unless the values that find a row do.
std::optional<std::set<int>> ChangedBuckets(std::string_view digest, std::string_view other);
// Gives the values whose class is in one of the buckets.
std::string MembersQuery(const SummaryLookUp& look_up, const TableText& table_text, const std::set<int>& buckets);

}  // namespace varve::sql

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
// `facts` may give what follows FROM in place of the whole table.
std::string CellsQuery(const pb::Summary& summary, const catalog::TableDefinition& table,
                       const std::string& condition = "true", const std::string& facts = "");
// Gives those columns too, with one cell for each class that the cells of `pieces` have. That is a query of such
// columns.
std::string MergedCellsQuery(const pb::Summary& summary, const catalog::TableDefinition& table,
                             const std::string& pieces);
// Gives one BIGINT: in how many classes the stored cells differ from the table's rows, of those that meet `condition`.
// The rows must also meet `condition_of_rows`. Sums of floats may differ by their rounding. `cells` is a query of the
// columns above, or empty for no cells.
std::string DifferingCellsQuery(const pb::Summary& summary, const catalog::TableDefinition& table,
                                const std::string& cells, const std::string& condition,
                                const std::string& condition_of_rows);
// Gives a condition for these queries, which about one in `count` cells meets with all its rows.
std::string SliceOfCellsText(const pb::Summary& summary, uint64_t count, uint64_t slice);
// Lists the TextOfColumn of each, with commas.
std::string NamesOf(const std::vector<catalog::pb::Column>& columns);
// Gives what may follow FROM to read the table as `facts`, with the names that TextOfColumn gives.
std::string FactsText(const catalog::TableDefinition& table);
// Gives a value in which two rows differ if their classes of the key may. It looks nothing up, so that what is known of
// it holds for any version of the looked-up tables.
std::string SpreadText(const SummaryKey& key);
// Gives an aggregate that tests whether a group's rows differ in the text.
std::string DiffersText(const std::string& text);
// Gives rows of four BIGINTs for the values of `counted` in the rows that meet the condition: a bit for each of the
// `texts` in which a value's rows differ, how many such values there are, and their least and greatest IntegerText of
// the `enclosing` column, which may be 0. The condition must take all rows of a value or none. They are the table's,
// unless `from` gives others.
std::string SpreadsQuery(const catalog::TableDefinition& table, catalog::ColumnId counted,
                         const std::vector<std::string>& texts, catalog::ColumnId enclosing,
                         const std::string& condition, const std::string& from = "");
// Gives whether the look-up finds a value in each of its columns, for each row of its first table that has a key.
std::string NoNullQuery(const SummaryLookUp& look_up, const TableText& table_text);
// Gives each `member` for which the look-up finds a row, with a text for its `class`.
std::string ClassesQuery(const SummaryLookUp& look_up, const TableText& table_text);

}  // namespace varve::sql

#pragma once

#include <duckdb/common/types.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <span>
#include <string>
#include <string_view>

namespace varve::sql::dialect {

// Of ROW(...), whose fields have no names.
bool IsRecord(const duckdb::LogicalType& type);

// Its first 63 bytes, as far as they are whole characters.
std::string_view CutToName(std::string_view text);
// Of more than that, at any depth.
bool HasLongFieldName(const duckdb::LogicalType& type);

// The types of the plan's columns, with that of ROW(...) for each whole row of a table. To DuckDB that is a struct like
// any other.
duckdb::vector<duckdb::LogicalType> WithRowsAsRecords(duckdb::LogicalOperator& plan,
                                                      duckdb::vector<duckdb::LogicalType> types);

// Only the finished plan tells whether the structs in a column are whole rows, which have a text of their own and are
// NULL if their fields are. So the operand of a cast to text or of a test for NULL is marked when it is bound, and the
// cast or test is changed later. So is a value with a long field name that becomes JSON: an alias there gets 0A000.
void MarkPossibleRows(duckdb::Expression& operand);
void TreatRowsAsRecords(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan);

// The type of a result's, a view's or a new table's column: one of only NULL, or of arrays of it, holds text. As an
// integer, it would change what is put in it later.
duckdb::LogicalType WithNullAsText(const duckdb::LogicalType& type);

// For a result that goes to a client: names that `text` gives end after 63 bytes, and a ROW(...) becomes text, as do
// arrays of them. Arrays of arrays become arrays of several dimensions.
void FitResult(std::string_view text, std::span<std::string> names, std::span<duckdb::LogicalType> types);

}  // namespace varve::sql::dialect

#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include <string_view>

// Words such as user and current_date. PostgreSQL reserves them, and DuckDB reads a column of that name if there is
// one.
namespace varve::sql::dialect {

// Makes a call of each that `text` has without quotes or a qualifier.
void ReadValueKeywords(duckdb::SQLStatement& statement, std::string_view text);

// Whether `name` is one of them, and `text` has it so.
bool HasValueKeyword(std::string_view text, std::string_view name);

}  // namespace varve::sql::dialect

#pragma once

#include <duckdb/function/scalar_function.hpp>

#include "sql/dialect/binding.h"

// Values as the text that PostgreSQL sends for them.
namespace varve::sql::dialect {

// The functions that spell a value in PostgreSQL's way, as text and as JSON.
constexpr const char* kOutput = "pg_output";
constexpr const char* kToJson = "pg_to_json";

// Null unless it is a table's name that is used as a value.
const Arguments* ColumnsOfWholeRow(const duckdb::Expression& value);

// Whether DuckDB's cast to text may spell it otherwise. Never for a type that PostgreSQL lacks.
bool HasOwnOutput(const duckdb::Expression& value);

// Of any value. A boolean is t or f.
Bound BindOutput(duckdb::ClientContext& connection, Bound value);
// What that may call.
duckdb::ScalarFunction OutputFunction();

}  // namespace varve::sql::dialect

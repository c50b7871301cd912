#pragma once

#include <duckdb/parser/sql_statement.hpp>
#include <duckdb/parser/statement/select_statement.hpp>

// In DuckDB's dialect, NUMERIC without a precision takes its scale from a value. These throw 0A000 where there is none,
// since its 3 places would round later values. Stored views are not asked, and keep their reading.
namespace varve::sql {

// For the query of a new table, whose NULL::numeric or 0::numeric only holds a column's place.
void RefuseOpenNumericPlaceholders(const duckdb::SelectStatement& query);

// For the structures of from_json and json_transform.
void RefuseOpenNumericsInJsonStructures(duckdb::SQLStatement& statement);

}  // namespace varve::sql

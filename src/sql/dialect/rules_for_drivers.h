#pragma once

#include <duckdb/parser/sql_statement.hpp>

namespace varve::sql::dialect {

// Gives a query of only the catalogs, in DuckDB's dialect, the few meanings of PostgreSQL that drivers rely on.
// Users write such queries and store them in views too, so one more rule here would change their answers.
void ApplyRulesForDrivers(duckdb::SQLStatement& statement);

}  // namespace varve::sql::dialect

#pragma once

#include <duckdb/parser/sql_statement.hpp>

namespace varve::sql {

// Gives each use of a parameter a location from 1 on, in the order in which PostgreSQL comes to them.
void NumberUses(duckdb::SQLStatement& statement);

}  // namespace varve::sql

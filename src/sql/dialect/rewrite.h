#pragma once

#include <duckdb/main/database.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include <string>

// PostgreSQL's dialect is made of three parts. The parser, under a duckdb::PostgresDialect, keeps what it would
// otherwise drop, and names the columns. The rules of this folder rewrite the tree. The binder, under another
// duckdb::PostgresDialect, resolves names as PostgreSQL does. A bound plan means the same in both dialects.
namespace varve::sql::dialect {

void ApplyRules(duckdb::SQLStatement& statement);
// Renames it if PostgreSQL's dialect replaces that function.
void Redirect(std::string& function);

// Every instance that binds a statement or runs a fragment needs them.
void InstallFunctions(duckdb::DatabaseInstance& database);

}  // namespace varve::sql::dialect

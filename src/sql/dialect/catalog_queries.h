#pragma once

#include <duckdb/parser/sql_statement.hpp>
#include <string>
#include <string_view>

namespace varve::sql {

// DuckDB's parser would refuse ::pg_catalog.text, and misread '\x00ff'::bytea. All else keeps its offset in the text.
std::string RespellForParser(std::string_view text);
// Resolves what else `text` spells with "pg_catalog.". If the statement reads the catalogs and no other table, it also
// gets PostgreSQL's meaning wherever DuckDB has another, and true is returned.
bool AdoptPgSpellings(duckdb::SQLStatement& statement, std::string_view text);

}  // namespace varve::sql

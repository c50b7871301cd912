#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include <string>
#include <string_view>

// What drivers write and DuckDB lacks, such as OPERATOR(pg_catalog.~). Both dialects take it.
namespace varve::sql::dialect {

bool IsCatalogSchema(const std::string& schema);

// A quick test, which ordinary statements fail.
bool MayHaveCatalogSpellings(std::string_view text);

// DuckDB's parser would refuse ::pg_catalog.text, and misread '\x00ff'::bytea. All else keeps its offset in the text.
std::string RespellForParser(std::string_view text);
void ResolveCatalogSpellings(duckdb::SQLStatement& statement, std::string_view text, bool only_catalogs);

}  // namespace varve::sql::dialect

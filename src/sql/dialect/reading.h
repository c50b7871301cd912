#pragma once

#include <duckdb/main/client_context.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include <string>
#include <string_view>
#include <vector>

#include "sql/dialect.h"

// From a statement's text to a tree that means to DuckDB what the text means in its dialect.
namespace varve::sql::dialect {

// The first step. Throws 42601 unless the text is one statement.
duckdb::unique_ptr<duckdb::SQLStatement> ParseOne(std::string_view text, Dialect dialect);

// By a statement's text alone.
struct CatalogUse {
  // Its query names tables of pg_catalog or information_schema, and no others.
  bool is_exclusive = false;
  // Those of them that it names without a schema. In DuckDB's dialect, a user's table of that name comes first.
  std::vector<std::string> bare_names;
};
CatalogUse CatalogUseOf(duckdb::SQLStatement& statement, std::string_view text);

// The second step. Drivers write their queries of the catalogs for PostgreSQL, and no user can change those, so a
// statement that reads `only_catalogs` has what they need in both dialects. A text that 0.3.0 stored keeps its names
// and its units of intervals.
void GiveMeaning(duckdb::SQLStatement& statement, std::string_view text, Dialect dialect, bool only_catalogs,
                 bool is_of_this_release = true);

// Has query('...') read its text in the dialect of the statement or view around it.
void ExtendToQueryFunction(duckdb::ClientContext& connection);

// The binder drops a cast to the type that a value is held as, so oid::bigint would be sent as an oid, and name::text
// as a name. This makes them computed values. See oid_columns.h.
void KeepCastsOfCatalogValues(duckdb::SQLStatement& statement);

}  // namespace varve::sql::dialect

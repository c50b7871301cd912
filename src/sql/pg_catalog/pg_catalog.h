#pragma once

#include <duckdb/main/client_context.hpp>

// PostgreSQL's pg_catalog and information_schema, over the asking statement's snapshot.
namespace varve::sql {

// Puts them in place of DuckDB's imitations. Must come before anything looks at those.
void InstallPgCatalog(duckdb::ClientContext& connection);

}  // namespace varve::sql

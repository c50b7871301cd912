#pragma once

#include <duckdb/catalog/catalog_entry.hpp>

#include "catalog/snapshot.h"

namespace varve::sql {

// A view of DuckDB's dialect finds its sources by name, and anyone may take a free name. So while policies are
// evaluated, this throws 42P01 if the name by which the view has found `source` has been free since the view was made.
void RequireSourceKeptName(duckdb::ClientContext& connection, const duckdb::CatalogEntry& source,
                           catalog::TableId view);

}  // namespace varve::sql

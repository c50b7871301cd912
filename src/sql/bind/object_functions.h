#pragma once

#include <duckdb/main/extension/extension_loader.hpp>

namespace varve::sql {

// Makes read_parquet, read_csv and iceberg_scan bind to scans of the store's objects. DuckDB's own functions of those
// names, which would read the coordinator's disk, are gone afterwards.
void RegisterObjectFunctions(duckdb::ExtensionLoader& loader);

}  // namespace varve::sql

#pragma once

#include <duckdb/storage/storage_extension.hpp>

namespace varve::sql {

// A kind of database for DuckDB to attach, which shows each statement its own snapshot and cannot be changed.
duckdb::unique_ptr<duckdb::StorageExtension> SnapshotStorage();

}  // namespace varve::sql

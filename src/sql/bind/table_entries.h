#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/function/table_function.hpp>

#include <memory>

#include "catalog/snapshot.h"
#include "sql/statement_context.h"

// Our tables as entries of DuckDB's catalog, made for one statement.
namespace varve::sql {

// Clients carry OIDs from one query on pg_catalog to the next, so they must be stable. DuckDB's own are far lower.
inline constexpr duckdb::idx_t kFirstTableOid = 1'000'000'000;

// The table is read with the grants of `lender`, unless that is null.
std::unique_ptr<duckdb::CatalogEntry> MakeTableEntry(duckdb::SchemaCatalogEntry& schema,
                                                     const catalog::TableDefinition& definition,
                                                     catalog::Version version, const catalog::pb::UserRef* lender);

// For the statement's system table number `index`.
std::unique_ptr<duckdb::CatalogEntry> MakeSystemEntry(duckdb::SchemaCatalogEntry& schema, const SystemTable& table,
                                                      size_t index);

// Their positions in a table that the statement writes to. See catalog/stored_places.h.
std::vector<size_t> ColumnsKeepingPlaces(duckdb::ClientContext& connection, const duckdb::TableCatalogEntry& table);
// Among the columns of such a table's files.
size_t StoredPosition(duckdb::ClientContext& connection, const duckdb::TableCatalogEntry& table,
                      catalog::ColumnId column);

}  // namespace varve::sql

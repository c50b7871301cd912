#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>

#include <memory>
#include <string>

namespace varve::sql {

// A schema whose tables are those of the asking statement: of its snapshot, or for "sys" its system tables.
std::unique_ptr<duckdb::SchemaCatalogEntry> MakeSchema(duckdb::Catalog& catalog, const std::string& name);

// For the calls by which DuckDB would change our catalog. The parser lets no such statement through.
[[noreturn]] void RefuseChange();

}  // namespace varve::sql

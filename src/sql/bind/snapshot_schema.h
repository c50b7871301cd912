#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>

#include <memory>
#include <string>
#include <vector>

#include "sql/logical/statement_state.h"

namespace varve::sql {

// A schema whose tables are those of the asking statement: of its snapshot, or for "sys" its system tables.
std::unique_ptr<duckdb::SchemaCatalogEntry> MakeSchema(duckdb::Catalog& catalog, const std::string& name);

const std::vector<catalog::TableDefinition>& ListObjects(StatementState& state);

// What AT (VERSION => value) or AT (TIMESTAMP => value) means.
catalog::Version VersionOf(bool by_time, const duckdb::Value& value, duckdb::ClientContext& connection,
                           catalog::Snapshot& snapshot);

// For the calls by which DuckDB would change our catalog. The parser lets no such statement through.
[[noreturn]] void RefuseChange();

}  // namespace varve::sql

#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>

#include <memory>

#include "sql/definition.h"

namespace varve::sql {

// Binds the query, and so throws whatever reading the view would.
ViewText DefineView(duckdb::ClientContext& connection, const CreateView& view);

// As it is shown to users.
std::string QueryOfView(const catalog::TableDefinition& view);

std::unique_ptr<duckdb::CatalogEntry> MakeViewEntry(duckdb::SchemaCatalogEntry& schema,
                                                    const catalog::TableDefinition& view);

}  // namespace varve::sql

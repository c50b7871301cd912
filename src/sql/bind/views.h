#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>

#include <memory>

#include "catalog/view_sources.pb.h"
#include "sql/definition.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {

// Binds the query, and so throws whatever reading the view would.
ViewText DefineView(duckdb::ClientContext& connection, const CreateView& view);

// The stored tables and views that are read in the present.
void MarkTiedSources(catalog::pb::ViewSources& sources, const StatementState& state);

// What the catalog keeps of the sources.
catalog::pb::TableOptions RetainedWith(const catalog::pb::ViewSources& sources, const StatementState& state);

// As it is shown to users.
std::string QueryOfView(const catalog::TableDefinition& view);

// `found_by` is the lender of the view that reads this one, or null.
std::unique_ptr<duckdb::CatalogEntry> MakeViewEntry(duckdb::SchemaCatalogEntry& schema,
                                                    const catalog::TableDefinition& view,
                                                    const catalog::pb::UserRef* found_by);

}  // namespace varve::sql

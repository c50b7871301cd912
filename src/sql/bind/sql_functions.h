#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>

#include <memory>
#include <string>

#include "sql/definition.h"

// A call of a user's function is bound to its body, with the bound arguments in place of the parameters. So no plan has
// the call, and kernels, pruning and summaries see what they would if the body had been written out.
namespace varve::sql {

// Binds the body, and so throws whatever a call would.
ViewText DefineFunction(duckdb::ClientContext& connection, const CreateFunction& function);

// No user's function has such a name, so a query that calls only these asks its snapshot for none.
bool IsBuiltInFunction(duckdb::ClientContext& connection, const std::string& name);

std::unique_ptr<duckdb::CatalogEntry> MakeFunctionEntry(duckdb::SchemaCatalogEntry& schema,
                                                        const catalog::TableDefinition& function);

}  // namespace varve::sql

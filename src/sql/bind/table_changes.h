#pragma once

#include <duckdb/main/extension/extension_loader.hpp>

namespace varve::sql {

// table_changes('name', after, through): the rows that each version in that range inserted and deleted, net of those
// that it only copied.
void RegisterTableChanges(duckdb::ExtensionLoader& loader);

}  // namespace varve::sql

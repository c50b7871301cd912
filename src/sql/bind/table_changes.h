#pragma once

#include <duckdb/main/extension/extension_loader.hpp>

#include <string>

#include "catalog/snapshot.h"

namespace varve::sql {

// table_changes('name', after, through): the rows that each version in that range inserted and deleted, net of those
// that it only copied.
void RegisterTableChanges(duckdb::ExtensionLoader& loader);

// Lists the expressions over `value`, with commas, that together tell apart all that the column can store. Equal values
// may look different, as 0 and -0 do. The places of a number are a stored column of their own: see AsStored.
std::string TextsToCompare(const catalog::pb::Column& column, const std::string& value);

}  // namespace varve::sql

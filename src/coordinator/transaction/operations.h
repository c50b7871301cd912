#pragma once

#include <string_view>

#include "catalog/snapshot.h"

namespace varve::coordinator {

catalog::pb::TableRef RefOf(const catalog::TableDefinition& table);
// `label` is what sys.history calls it.
catalog::pb::Operation NewOperation(const catalog::TableDefinition& table, std::string_view label);
// Of a table, view or schema.
catalog::pb::Operation Create(const catalog::TableDefinition& object);
catalog::pb::Operation Drop(const catalog::TableDefinition& object);

}  // namespace varve::coordinator

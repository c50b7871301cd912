#pragma once

#include "catalog/derived/derived_files.h"

namespace varve::sql {

// A summary that tells where each value of `sought` has its rows, by the extremes of an integer or date.
catalog::pb::DerivedDefinition DefineIndex(catalog::ColumnId sought, const catalog::pb::Column& place,
                                           const catalog::TableDefinition& table);

}  // namespace varve::sql

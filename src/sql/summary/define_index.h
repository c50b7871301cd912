#pragma once

#include "catalog/derived/derived_files.h"

namespace varve::sql {

// A summary that tells where each value of `sought` has its rows, by their extremes of each of the `places`. Those
// are integers, dates or timestamps.
catalog::pb::DerivedDefinition DefineIndex(catalog::ColumnId sought, std::span<const catalog::pb::Column> places,
                                           const catalog::TableDefinition& table);

}  // namespace varve::sql

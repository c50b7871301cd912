#pragma once

#include <algorithm>
#include <span>

#include "base/error.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

// For an ID that `columns` should have. It may not if they are as a user sees them, or as an older snapshot has them.
inline const pb::Column& ColumnWithId(std::span<const pb::Column> columns, ColumnId id) {
  const auto column = std::ranges::find(columns, id, &pb::Column::id);
  if (column == columns.end()) throw Error(sqlstate::kInternal, "internal error: a table lacks its column {}", id);
  return *column;
}

}  // namespace varve::catalog

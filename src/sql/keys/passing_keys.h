#pragma once

#include <span>

#include "sql/keys/small_tables.h"
#include "sql/split/small_sides.h"

namespace varve::sql {

// Keys of such a type come as a list, and only if there are at most so many.
bool SuitsKeyList(const duckdb::LogicalType& type);
inline constexpr size_t kMostListedKeys = 2048;

// That only the rows with one of `keys` in a column matter.
struct KeyLimit {
  duckdb::idx_t column = 0;  // Its position among the table's.
  std::shared_ptr<const KeySet> keys;
};

// The keys of the rows of a small table that pass its scan's filters, the filter above that, and `limits`. Null if the
// coordinator cannot tell, as when a filter is volatile or fails on some row.
std::shared_ptr<const KeySet> PassingKeys(duckdb::ClientContext& connection, SmallTables& held, const KeyOrigin& origin,
                                          std::span<const KeyLimit> limits);

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/bound_result_modifier.hpp>

#include <cstdint>
#include <span>
#include <vector>

#include "exec/flat/held_rows.h"

namespace varve::exec::flat {

struct SortKey {
  size_t column = 0;  // Of the held rows.
  bool descending = false;
  bool nulls_first = false;
  bool only_groups = false;  // Equal values must meet, in any order. Such keys come first.

  bool operator==(const SortKey&) const = default;
};

bool CanSortBy(const duckdb::Expression& key);
SortKey MakeSortKey(const duckdb::BoundOrderByNode& order, Columns& columns);

// Held rows in the order of some keys. Rows with equal keys stay in their order.
struct RowOrder {
  // Between a row and the one before it. The first row has both flags, and so has the position after the last.
  enum Change : uint8_t { kOfAnyKey = 1, kOfGroup = 2 };
  // About what Sort needs for each row and key, at its peak.
  static constexpr size_t kBytesPerRow = 24;
  static constexpr size_t kBytesPerKey = 8;

  static RowOrder Sort(HeldRows& held, std::span<const SortKey> keys);

  std::vector<uint32_t> rows;
  std::vector<uint8_t> changes;
};

}  // namespace varve::exec::flat

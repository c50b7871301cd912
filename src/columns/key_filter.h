#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "catalog/predicate.h"
#include "columns/key_map.h"

namespace varve::columns {

// For each bucket of a map, how many of its keys pass a filter.
struct Verdicts {
  uint32_t touched() const {
    return KeyMap::kMostBuckets - std::count(&of[0], &of[KeyMap::kUnknown], catalog::Match::kNone);
  }

  std::array<catalog::Match, 256> of{};
};

// A join that keeps the scanned rows whose key, in one column, is that of a chosen row of another table. Thread-safe.
class KeyFilter {
 public:
  // The column of that table by which the chosen rows lie closest together.
  struct Attribute {
    uint64_t id = 0;  // Odd.
    uint32_t buckets = 0;
    uint32_t touched = 0;  // By the chosen rows, roughly.
  };

  KeyFilter(size_t position, uint32_t join) : position(position), join(join) {}
  virtual ~KeyFilter() = default;

  // For a map of any version of any table. Valid while this object is.
  virtual const Verdicts& Judge(const KeyMap& map) const = 0;
  // By `attribute`. Null if there is no memory for it.
  virtual KeyMapPtr MakeMap() const = 0;

  const size_t position;  // In the scan's request.
  const uint32_t join;    // The caller's number for it.
  std::optional<Attribute> attribute;
  // A guess, which the scan corrects: whether the column is needed even where the order settles the join.
  mutable std::atomic<bool> key_is_read = false;
};

}  // namespace varve::columns

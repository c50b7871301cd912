#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "catalog/predicate.h"
#include "catalog/write.pb.h"

namespace varve::catalog {

// Longer order keys are cut, which widens the bounds.
inline constexpr size_t kMaxKeyBytes = 32;

struct Key {
  std::array<char, kMaxKeyBytes> bytes{};
  uint8_t size = 0;

  std::string_view view() const { return {bytes.data(), size}; }
};

// What is proven about one column of some rows: of one file, or of many. The default proves nothing.
struct Bounds {
  enum Fact : uint8_t { kHasMin = 1, kHasMax = 2, kNoNulls = 4, kOnlyNulls = 8 };

  Key min;
  Key max;
  uint8_t facts = 0;

  static Bounds OfNoRows() { return {.facts = kNoNulls | kOnlyNulls}; }
  // Of a BIGINT column in which every row has this value.
  static Bounds OfNumber(uint64_t number);
  static Bounds From(const pb::ColumnStats& stats, uint64_t row_count);
  pb::ColumnStats ToStats(ColumnId column) const;

  bool Has(Fact fact) const { return (facts & fact) != 0; }
  void Include(const Bounds& other);
  bool Precedes(const Bounds& other) const;
  // `condition` is a range, sorted ranges or a test for NULL.
  Match Judge(const Predicate& condition) const;
  // Neighbouring files tend to meet the same of the sorted ranges. `near` starts at 0, and remembers that one.
  Match Judge(const Predicate& condition, size_t& near) const;
};

}  // namespace varve::catalog

#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace duckdb {
struct LogicalType;
class TableFilter;
}  // namespace duckdb

namespace varve::embedded {

// The values, or the codes, that pass a filter.
template <typename T>
struct RangeSet {
  struct Range {
    bool operator==(const Range&) const = default;

    T low;
    T high;  // Inclusive.
  };

  // `range` starts no earlier than the last one.
  void Add(Range range) {
    if (ranges.empty() || (range.low > ranges.back().high && range.low - 1 > ranges.back().high)) {
      ranges.push_back(range);
    } else {
      ranges.back().high = std::max(ranges.back().high, range.high);
    }
  }

  // The first that does not end before `value`; null if there is none.
  const Range* From(T value) const {
    const auto found = std::ranges::lower_bound(ranges, value, {}, &Range::high);
    return found == ranges.end() ? nullptr : &*found;
  }

  bool Contains(T value) const {
    const Range* range = From(value);
    return range != nullptr && range->low <= value;
  }

  std::vector<Range> ranges;  // Ascending, with gaps between them.
  bool has_null = false;
};

using IntegerSet = RangeSet<int64_t>;

inline IntegerSet AllIntegers() { return {.ranges = {{INT64_MIN, INT64_MAX}}, .has_null = true}; }

// The integers that pass `filter` on a column of `type`, as it stands now and whether or not it is optional. Empty if
// it has an expression other than a key set's, or the type is not held as an integer.
std::optional<IntegerSet> IntegersPassing(const duckdb::TableFilter& filter, const duckdb::LogicalType& type);
IntegerSet Intersection(const IntegerSet& a, const IntegerSet& b);

}  // namespace varve::embedded

#include "columns/range_set.h"

namespace varve::columns {

CodeSet CodesOf(const IntegerSet& values, const Column& column) {
  CodeSet codes{.has_null = values.has_null};
  const auto distance = [&](int64_t value) {
    return static_cast<uint64_t>(value) - static_cast<uint64_t>(column.base);
  };
  for (auto range = std::ranges::lower_bound(values.ranges, column.min(), {}, &IntegerSet::Range::high);
       range != values.ranges.end() && range->low <= column.max(); ++range) {
    const uint64_t low = range->low <= column.min() ? 0 : (distance(range->low) - 1) / column.step + 1;
    const uint64_t high = distance(std::min(range->high, column.max())) / column.step;
    if (low <= high) codes.Add({low, high});
  }
  return codes;
}

}  // namespace varve::columns

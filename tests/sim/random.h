#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "base/hash.h"
#include "base/time.h"

namespace varve::sim {

// SplitMix64. The standard distributions differ between libraries, and a seed must replay anywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(MixBits(seed)) {}

  uint64_t Next() { return MixBits(state_ += 0x9e3779b97f4a7c15); }
  uint64_t Below(uint64_t limit) { return Next() % limit; }
  bool Chance(double probability) { return static_cast<double>(Next() >> 11) * 0x1p-53 < probability; }
  Duration Between(Duration low, Duration high) { return low + Duration(Below((high - low).count() + 1)); }

  template <typename Range>
  auto& Among(Range& range) {
    return *std::next(std::begin(range), Below(std::size(range)));
  }

  template <typename Value>
  Value OneOf(std::initializer_list<Value> values) {
    return Among(values);
  }

 private:
  uint64_t state_;
};

}  // namespace varve::sim

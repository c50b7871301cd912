#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace varve::cluster {

// When a host starts or stops each worker of a resize. That and the handover take a good part of a core's second, so
// many at once hold up the queries. Workers beyond the host's cores add no capacity, and so can go one by one.
struct ResizePace {
  static constexpr Duration kSpacing = 250ms;
  static constexpr Duration kLongest = 8s;

  int64_t from = 0;
  int64_t to = 0;
  int64_t cpus = 1;

  // For the worker that has `ahead` others of this resize before it.
  Duration Delay(int64_t ahead) const {
    const auto [fewer, more] = std::minmax(from, to);
    const int64_t unpaced = std::max(fewer, cpus);
    if (fewer == 0 || more <= unpaced) return 0s;
    const int64_t paced = more - unpaced;
    return std::min(kSpacing, kLongest / paced) * std::clamp<int64_t>(ahead - (unpaced - fewer), 0, paced);
  }
};

}  // namespace varve::cluster

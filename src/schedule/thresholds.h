#pragma once

#include "base/time.h"

// The timeouts and thresholds of scheduling.
namespace varve::schedule {

inline constexpr Duration kHeartbeatPeriod = 50ms;
// A batch ends at the first unit boundary after this long, which bounds the work that is lost with a worker.
inline constexpr Duration kLongestSlice = 200ms;

}  // namespace varve::schedule

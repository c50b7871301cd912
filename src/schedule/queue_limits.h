#pragma once

#include <algorithm>
#include <cstddef>
#include <string_view>

#include "base/error.h"
#include "base/time.h"

// A statement may queue twice: for a thread of its coordinator, and then for its warehouse. Both queues have these
// limits and give these errors.
namespace varve::schedule {

// A queue is timely while all that waits in it can start within this time.
inline constexpr Duration kStandingWait = 500ms;
// One that has not been timely for this long is not a burst: it stands, and is cut to what is timely until it empties.
// A busy warehouse's queue seldom empties, so that alone says nothing.
inline constexpr Duration kLongestRush = 3s;
// So many may wait however few start, and each for so long.
inline constexpr size_t kAlwaysQueued = 16;
inline constexpr Duration kLongestWait = 60s;
// So many queries may be between the two queues, which is mostly the time that it takes to pin a version.
inline constexpr size_t kMostOnTheirWay = 64;

// `recent_starts` is how many have left the queue to run within the last kLongestRush.
inline size_t RoomInStandingQueue(size_t recent_starts) {
  return std::max<size_t>(kAlwaysQueued, recent_starts * kStandingWait / kLongestRush);
}

inline Error WarehouseOverloaded(std::string_view warehouse) {
  return {sqlstate::kOverloaded, "warehouse \"{}\" is overloaded and its queue is full; try again, or enlarge it",
          warehouse};
}

inline Error StatementTimedOut() { return {sqlstate::kCanceled, "canceling statement due to statement timeout"}; }

}  // namespace varve::schedule

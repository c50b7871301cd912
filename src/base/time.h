#pragma once

#include <chrono>

namespace varve {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
// Monotonic. State machines take it as an argument, so that a simulator can supply it.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// The wall clock, which may jump.
using Timestamp = std::chrono::sys_time<Duration>;

inline Instant Now() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }
inline Timestamp WallNow() { return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now()); }

}  // namespace varve

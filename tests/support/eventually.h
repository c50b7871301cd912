#pragma once

#include <functional>
#include <thread>

#include "base/time.h"

namespace varve::test {

// Whether `condition` comes true. The limit is only there to end a failing test.
inline bool Eventually(const std::function<bool()>& condition, Duration limit = 60s) {
  const Instant deadline = Now() + limit;
  while (!condition()) {
    if (Now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

}  // namespace varve::test

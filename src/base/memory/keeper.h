#pragma once

#include <cstdint>
#include <thread>

#include "base/metrics.h"

namespace varve::memory {

// The thread that gives freed memory back to the system, and keeps the process within its limit. A process has one.
class Keeper {
 public:
  Keeper();
  ~Keeper();

  // `flag` is what sets it, for messages.
  static void SetLimit(uint64_t bytes, const char* flag);

 private:
  metrics::Gauge allocated_;
  metrics::Gauge limit_;
  std::jthread thread_;
};

// Safe inside the allocator.
void WakeKeeper();

}  // namespace varve::memory

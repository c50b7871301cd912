#pragma once

#include <cstdint>
#include <mutex>
#include <utility>

#include "meta/effects.h"

namespace varve::meta {

// Tells a pause of this process from a slow store, by the ticks that it has missed. Thread-safe.
class Pauses {
 public:
  // How many there have been. Call it at each tick too.
  uint64_t Count() {
    const std::lock_guard lock(mutex_);
    const Clocks clocks = ReadClocks();
    if (Elapsed(std::exchange(last_, clocks), clocks) > kShortest) ++count_;
    return count_;
  }

 private:
  static constexpr Duration kShortest = 1s;

  std::mutex mutex_;
  Clocks last_ = ReadClocks();
  uint64_t count_ = 0;
};

}  // namespace varve::meta

#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/cancel.h"
#include "base/time.h"

namespace varve {

// Lets those who need the same thing wait for the one who makes it. None waits long, so a maker that is itself held up
// holds up nobody. Thread-safe.
class Turns {
 public:
  // After so many, a caller should make the thing itself.
  static constexpr int kMostWaits = 3;

  // The turn, which lasts until it is destroyed. Null if it has waited for another's instead. Throws if canceled.
  std::shared_ptr<void> Take(const std::string& key, const Cancellation& cancel);

 private:
  std::mutex mutex_;
  std::condition_variable_any turn_ended_;
  std::map<std::string, Instant> turns_;  // With the end of their right.
};

}  // namespace varve

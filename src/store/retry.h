#pragma once

#include <atomic>
#include <string_view>

#include "base/time.h"

namespace varve::store {

// The attempts of one call: how long each may stay silent, and the jittered pauses between them.
class Retries {
 public:
  // After an attempt has timed out, the next may take `growth` times as long.
  Retries(Duration budget, Duration first_timeout, int growth = 2)
      : budget_(budget), timeout_(first_timeout), growth_(growth) {}

  Duration timeout() const;
  // Sleeps before the next attempt, or throws 57P03 with `failure` once the budget is spent. A cancel ends it.
  void PauseOrGiveUp(std::string_view failure);
  // After a wait for a turn, of which `unexcused` counts against the budget.
  void BeginAttempt(Duration unexcused) {
    budget_ -= unexcused;
    attempt_start_ = Now();
  }

 private:
  Duration budget_;
  Duration timeout_;
  int growth_;
  int attempts_ = 0;
  Instant attempt_start_ = Now();
};

// How long a read may stay silent before it is sent again. Follows the 95th percentile of the store's response time,
// so about one read in twenty is hedged, however fast or overloaded the store is. Thread-safe.
class HedgeDelay {
 public:
  Duration Get() const { return delay_; }
  void Record(bool hedged);

 private:
  std::atomic<Duration> delay_ = Duration(100ms);
};

}  // namespace varve::store

#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

#include "base/time.h"

namespace varve::sql {

// Decides whether to keep a result, which costs a twentieth of a short query. A query that was seen lately is always
// worth that. So is any other, unless new ones come fast and hardly any result is used again. Thread-safe.
class FirstSights {
 public:
  static constexpr double kMostCredit = 2000;
  static constexpr double kCreditPerSecond = 20;
  static constexpr double kCreditPerHit = 32;

  bool IsWorthKeeping(uint64_t query, Instant now) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(seen_[query % seen_.size()], query) == query) return true;
    const std::chrono::duration<double> passed = now - std::exchange(last_, now);
    credit_ = std::min(credit_ + kCreditPerSecond * passed.count(), kMostCredit);
    if (credit_ < 1) return false;
    --credit_;
    return true;
  }

  void NoteHit() {
    const std::lock_guard lock(mutex_);
    credit_ += kCreditPerHit;
  }

 private:
  static constexpr size_t kRemembered = 1 << 16;

  std::mutex mutex_;
  std::vector<uint64_t> seen_ = std::vector<uint64_t>(kRemembered);
  double credit_ = kMostCredit;  // In results of new queries.
  Instant last_;
};

}  // namespace varve::sql

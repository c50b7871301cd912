#include "load/support/rejects.h"

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace varve::load {

void Rejects::Add(Reject reject) {
  const std::lock_guard lock(mutex_);
  bytes_ += reject.bytes();
  if (Allows(rejects_.size() + 1, bytes_)) return rejects_.push_back(std::move(reject));
  throw Error(sqlstate::kLimitExceeded, "line {}: {}. That makes more than {} bad rows, so nothing was loaded",
              reject.line, reject.cause,
              bytes_ > kMostBytes ? fmt::format("{} MB of", kMostBytes >> 20) : fmt::to_string(most_));
}

std::vector<Reject> Rejects::Take() {
  const std::lock_guard lock(mutex_);
  std::ranges::sort(rejects_);
  bytes_ = 0;
  return std::exchange(rejects_, {});
}

}  // namespace varve::load

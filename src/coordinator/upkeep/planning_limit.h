#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <thread>

#include "base/cancel_scope.h"
#include "base/time.h"

namespace varve::coordinator {

// Bounds the planning that a user's text causes in the background, where that user's own timeout does not reach. While
// it lives, this thread works for cancel(), which ends with `outer` or when the time is up.
class PlanningLimit {
 public:
  explicit PlanningLimit(const Cancellation& outer)
      : on_outer_(outer.token(), [this] { cancel_->Cancel(Error(sqlstate::kShutdown, "the planning was stopped")); }),
        watch_([this](const std::stop_token& stop) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          std::condition_variable_any().wait_for(lock, stop, kLongestPlanning, [] { return false; });
          if (!stop.stop_requested()) cancel_->Cancel(Error(sqlstate::kCanceled, "planning takes too long"));
        }) {}

  const std::shared_ptr<Cancellation>& cancel() const { return cancel_; }

 private:
  static constexpr Duration kLongestPlanning = 10s;

  const std::shared_ptr<Cancellation> cancel_ = std::make_shared<Cancellation>();
  const CancelScope scope_{cancel_};
  const std::stop_callback<std::function<void()>> on_outer_;
  const std::jthread watch_;
};

}  // namespace varve::coordinator

#pragma once

#include <mutex>
#include <optional>
#include <stop_token>

#include "base/error.h"

namespace varve {

// Tells the threads that work for one statement to give up, and why. Thread-safe; the first reason wins.
class Cancellation {
 public:
  void Cancel(Error reason) {
    {
      const std::lock_guard lock(mutex_);
      if (!reason_) reason_ = std::move(reason);
    }
    source_.request_stop();
  }

  bool canceled() const { return source_.stop_requested(); }

  void ThrowIfCanceled() const {
    if (!canceled()) return;
    const std::lock_guard lock(mutex_);
    throw Error(*reason_);
  }

  // For std::stop_callback and std::condition_variable_any.
  std::stop_token token() const { return source_.get_token(); }

 private:
  std::stop_source source_;
  mutable std::mutex mutex_;
  std::optional<Error> reason_;
};

}  // namespace varve

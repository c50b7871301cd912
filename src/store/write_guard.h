#pragma once

#include <functional>
#include <utility>

namespace varve::store {

// While it lives, this thread calls `check` just before it sends any request but a GET, and again before each retry.
// What that throws ends the store's call.
class WriteGuard {
 public:
  explicit WriteGuard(std::function<void()> check)
      : check_(std::move(check)), outer_(std::exchange(innermost_, this)) {}
  WriteGuard(const WriteGuard&) = delete;
  ~WriteGuard() { innermost_ = outer_; }

  static void Check() {
    if (innermost_) innermost_->check_();
  }

 private:
  static inline constinit thread_local const WriteGuard* innermost_ = nullptr;

  const std::function<void()> check_;
  const WriteGuard* const outer_;
};

}  // namespace varve::store

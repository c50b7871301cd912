#pragma once

#include <absl/functional/function_ref.h>

#include <utility>

namespace varve::sql {

// While it lives, it hears when its thread's query begins to wait for the result of an equal one.
class OnWaitForEqual {
 public:
  // `listener` must outlive it.
  explicit OnWaitForEqual(absl::FunctionRef<void()> listener)
      : listener_(listener), outer_(std::exchange(current_, this)) {}
  OnWaitForEqual(const OnWaitForEqual&) = delete;
  ~OnWaitForEqual() { current_ = outer_; }

  static void Tell() {
    if (current_ != nullptr) current_->listener_();
  }

 private:
  static inline thread_local OnWaitForEqual* current_ = nullptr;

  const absl::FunctionRef<void()> listener_;
  OnWaitForEqual* const outer_;
};

}  // namespace varve::sql

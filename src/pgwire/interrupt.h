#pragma once

#include <mutex>
#include <optional>
#include <utility>

#include "base/error.h"
#include "pgwire/backend.h"

namespace varve::pgwire {

// Carries a request to cancel from another thread to the work that it was meant for, and to no later work.
// A session forgets a request that arrives just before its statement starts, so the request is kept here until the
// client has had its answer. Thread-safe.
class Interrupt {
 public:
  explicit Interrupt(Session& session) : session_(session) {}

  // Ignored between statements, unless `queued` says that one is still waiting for a thread.
  void Request(const Error& reason, bool queued) {
    const std::lock_guard lock(mutex_);
    if (!reason_ && (working_ || queued)) reason_ = reason;
    Deliver();
  }

  void Repeat() {
    const std::lock_guard lock(mutex_);
    Deliver();
  }

  void BeginWork() {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(working_, true)) began_ = Now();
  }

  // Now, if there is none.
  Instant WorkBegan() {
    const std::lock_guard lock(mutex_);
    return working_ ? began_ : Now();
  }

  void EndWork() {
    const std::lock_guard lock(mutex_);
    working_ = false;
    reason_.reset();
  }

  void ThrowIfRequested() {
    const std::lock_guard lock(mutex_);
    if (reason_) throw Error(*reason_);
  }

 private:
  void Deliver() {
    if (reason_ && working_) session_.Cancel(*reason_);
  }

  Session& session_;
  std::mutex mutex_;
  bool working_ = false;
  Instant began_;
  std::optional<Error> reason_;
};

}  // namespace varve::pgwire

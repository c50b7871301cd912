#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "base/error.h"
#include "pgwire/backend.h"

namespace varve::pgwire {

// Carries a cancel, a timeout or a refusal from another thread to the work that it was meant for. Thread-safe.
//
// Invariant: a reason is kept only while the client has sent something that is not answered, and it reaches only work.
// So it passes over control statements (see control.h) and their ReadyForQuery. It is forgotten once the client has had
// an error or the end of a request that did work, or when all input is answered.
class Interrupt {
 public:
  // `has_unread_input` tells, from any thread, whether bytes wait that NoteInput has not been told of.
  Interrupt(Session& session, std::function<bool()> has_unread_input)
      : session_(session), has_unread_input_(std::move(has_unread_input)) {}

  // It is ignored while the client waits for nothing.
  void Request(const Error& reason) {
    const std::lock_guard lock(mutex_);
    if (!reason_ && (has_input_ || has_unread_input_())) reason_ = reason;
    Deliver();
  }

  // The connection is about to end, so this reaches any statement and is never forgotten.
  void Abort(const Error& reason) {
    const std::lock_guard lock(mutex_);
    abort_reason_ = reason;
    Deliver();
  }

  // A session forgets a reason that arrives just before its statement starts.
  void Repeat() {
    const std::lock_guard lock(mutex_);
    Deliver();
  }

  bool is_pending() {
    const std::lock_guard lock(mutex_);
    return reason_ || abort_reason_;
  }

  // When the request that is being answered came. It is now if there is none.
  Instant InputCame() {
    const std::lock_guard lock(mutex_);
    return has_input_ ? came_ : Now();
  }

  // The caller sees to it that no Request comes between its read of the socket and this call.
  void NoteInput() {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(has_input_, true)) came_ = Now();
  }

  // Each step of work begins with this. It throws a reason that has come, and lets later ones reach the session.
  void BeginWork() {
    const std::lock_guard lock(mutex_);
    is_working_ = has_worked_ = true;
    if (abort_reason_) throw Error(*abort_reason_);
    if (reason_) throw Error(*reason_);
  }

  // No reason reaches the session from here to the next BeginWork.
  void BeginControl() {
    const std::lock_guard lock(mutex_);
    is_working_ = false;
  }

  // The client is about to be told that a request has ended, or has failed.
  void EndRequest() {
    const std::lock_guard lock(mutex_);
    is_working_ = false;
    if (!std::exchange(has_worked_, false)) return;
    reason_.reset();
    came_ = Now();
  }

  // All that was read has its answer. Call this before the answer is sent, since the client may then send more.
  void NoteAllAnswered() {
    const std::lock_guard lock(mutex_);
    has_input_ = is_working_ = has_worked_ = false;
    if (reason_ && !has_unread_input_()) reason_.reset();
  }

 private:
  void Deliver() {
    if (abort_reason_) return session_.Cancel(*abort_reason_);
    if (reason_ && is_working_) session_.Cancel(*reason_);
  }

  Session& session_;
  const std::function<bool()> has_unread_input_;
  std::mutex mutex_;
  bool has_input_ = false;
  bool is_working_ = false;
  bool has_worked_ = false;  // This is true from a request's first work to its end.
  Instant came_;
  std::optional<Error> reason_;
  std::optional<Error> abort_reason_;
};

}  // namespace varve::pgwire

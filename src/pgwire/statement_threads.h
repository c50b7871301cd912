#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "base/thread_pool.h"
#include "pgwire/waiting_room.h"

namespace varve::pgwire {

// The threads that run statements, which serve clients in the order of a WaitingRoom. Thread-safe.
class StatementThreads {
 public:
  // It gets exactly one of these calls for each time that it was queued, and no lock is held meanwhile.
  class Client {
   public:
    virtual ~Client() = default;
    virtual void Serve(Duration waited, Pass pass) = 0;
    // This is called on the thread that sheds, so it must not block.
    virtual void Refuse(const Error& reason, Duration waited) = 0;
  };

  explicit StatementThreads(size_t max_threads);

  WaitingRoom::Id Queue(std::shared_ptr<Client> client, const Claim& claim, Duration waited_before) noexcept;
  // If the client still waits, it gets no call, and this says how long it has waited.
  std::optional<Duration> Withdraw(WaitingRoom::Id id) noexcept;
  // Refuses the requests that cannot start in time, and looks for gates that have opened. Returns whether it refused
  // any. Call it after queueing queries, and every few milliseconds while any is waiting.
  bool Shed();
  bool is_any_waiting() const { return is_any_waiting_; }

 private:
  struct Waiter {
    std::shared_ptr<Client> client;
    Instant since;
  };

  // This needs the lock.
  void CallThread();
  void ServeNext();

  std::mutex mutex_;  // Guards the next three, and is never held while anything is waited for.
  WaitingRoom room_;
  std::unordered_map<WaitingRoom::Id, Waiter> waiters_;
  size_t calls_ = 0;  // The pool has so many tasks that have not begun. Each serves whichever client is next by then.
  std::atomic<bool> is_any_waiting_ = false;
  ThreadPool pool_;  // Last, so that its threads end before anything that they use.
};

}  // namespace varve::pgwire

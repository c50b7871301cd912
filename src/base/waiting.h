#pragma once

#include <functional>
#include <mutex>

namespace varve {

// Marks a wait for the store, other workers or another thread, so that whoever owns the thread can give its core other
// work meanwhile.
class Waiting {
 public:
  using Observer = std::function<void(bool waits)>;

  // For this thread's waits from now on.
  static void Observe(Observer observer) { observer_ = std::move(observer); }

  Waiting() { Tell(true); }
  Waiting(const Waiting&) = delete;
  ~Waiting() { Tell(false); }

 private:
  static void Tell(bool waits) {
    if (observer_) observer_(waits);
  }

  static inline thread_local Observer observer_;
};

// For a mutex whose holder may itself be waiting.
inline std::unique_lock<std::mutex> LockWaiting(std::mutex& mutex) {
  std::unique_lock lock(mutex, std::try_to_lock);
  if (lock) return lock;
  const Waiting waiting;
  lock.lock();
  return lock;
}

}  // namespace varve

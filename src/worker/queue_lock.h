#pragma once

#include <semaphore.h>

#include <functional>
#include <mutex>
#include <vector>

namespace varve::worker {

// Where one thread sleeps until another has work for it. It may be destroyed as soon as Wait has returned.
class Bell {
 public:
  Bell() { sem_init(&rings_, 0, 0); }
  Bell(const Bell&) = delete;
  ~Bell() { sem_destroy(&rings_); }

  void Ring() { sem_post(&rings_); }
  void Wait() {
    while (sem_wait(&rings_) != 0) continue;
  }

 private:
  sem_t rings_{};
};

// The lock of a worker's queue, which all scan threads take tens of thousands of times a second. A thread that is woken
// often takes its waker's core, and if the waker held this lock, every other core would soon idle. So whatever wakes a
// thread is put off until the lock is free. See journal/the-queue-lock.md.
class QueueLock {
 public:
  void lock();
  void unlock();

  // These need the lock. Tasks run in the order of these calls, though maybe on another holder's thread.
  void RingAfterwards(Bell& bell) { bells_.push_back(&bell); }
  void RunAfterwards(std::move_only_function<void()> task) { tasks_.push_back(std::move(task)); }

 private:
  std::mutex mutex_;
  std::vector<Bell*> bells_;
  std::vector<std::move_only_function<void()>> tasks_;
  bool runs_tasks_ = false;
};

}  // namespace varve::worker

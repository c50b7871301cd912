#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"

namespace varve {

// Runs blocking tasks in order of arrival, on threads that start as they are needed and end when they have long been
// idle. Callers bound the queue.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_threads, Duration idle_limit = 10s)
      : max_threads_(max_threads), idle_limit_(idle_limit) {}
  // Waits for running tasks and drops those not started.
  ~ThreadPool();

  // `task` must not throw.
  void Submit(std::move_only_function<void()> task);

 private:
  struct Thread {
    std::thread handle;
    std::condition_variable wake;
    bool called = false;
  };

  void Work(std::list<Thread>::iterator self);

  const size_t max_threads_;
  const Duration idle_limit_;
  std::mutex mutex_;
  std::deque<std::move_only_function<void()>> tasks_;
  std::list<Thread> threads_;
  std::thread retired_;        // The last that ended by itself. The next one joins it.
  std::vector<Thread*> idle_;  // The last is called first: its stack and its allocator's pages are still warm.
  bool stopping_ = false;
};

// The CPUs that this process may use.
size_t UsableCpus();

}  // namespace varve

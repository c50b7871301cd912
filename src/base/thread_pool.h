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
  // A task that runs for longer is taken to be waiting for something.
  static constexpr Duration kYouth = 20ms;

  // No task begins while `most_young` are younger than kYouth, so a flood of quick ones does not take a thread each.
  explicit ThreadPool(size_t max_threads, Duration idle_limit = 10s, size_t most_young = SIZE_MAX)
      : max_threads_(max_threads), idle_limit_(idle_limit), most_young_(most_young) {}
  // Waits for running tasks and drops those not started.
  ~ThreadPool();

  // `task` must not throw.
  void Submit(std::move_only_function<void()> task);

 private:
  struct Thread {
    std::thread handle;
    std::condition_variable wake;
    bool called = false;
    Instant began;  // Its task.
  };

  void CallThread();
  size_t CountYoung();
  void Work(std::list<Thread>::iterator self);

  const size_t max_threads_;
  const Duration idle_limit_;
  const size_t most_young_;
  std::mutex mutex_;
  std::deque<std::move_only_function<void()>> tasks_;
  std::list<Thread> threads_;
  std::thread retired_;        // The last that ended by itself. The next one joins it.
  std::vector<Thread*> idle_;  // The last is called first: its stack and its allocator's pages are still warm.
  std::deque<Thread*> young_;  // Oldest first.
  size_t coming_ = 0;          // Called, or waiting for a task to age.
  bool stopping_ = false;
};

// The CPUs that this process may use.
size_t UsableCpus();

}  // namespace varve

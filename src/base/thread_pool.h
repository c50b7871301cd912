#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace varve {

// Runs blocking tasks in order of arrival, starting threads only as they are needed. Callers bound the queue.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_threads) : max_threads_(max_threads) {}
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

  void Work(Thread& self);

  const size_t max_threads_;
  std::mutex mutex_;
  std::deque<std::move_only_function<void()>> tasks_;
  std::deque<Thread> threads_;
  std::vector<Thread*> idle_;  // The last is called first: its stack and its allocator's pages are still warm.
  bool stopping_ = false;
};

// The CPUs that this process may use.
size_t UsableCpus();

}  // namespace varve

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
  void Work();

  const size_t max_threads_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<std::move_only_function<void()>> tasks_;
  std::vector<std::thread> threads_;
  size_t idle_threads_ = 0;
  bool stopping_ = false;
};

// The CPUs that this process may use.
size_t UsableCpus();

}  // namespace varve

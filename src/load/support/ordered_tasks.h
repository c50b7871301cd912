#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <future>
#include <memory>
#include <utility>

#include "base/cancel_scope.h"
#include "base/memory/budget.h"
#include "base/thread_pool.h"

namespace varve::load {

// One load's share of a pool that all loads use. Bounding what each has waiting there keeps any from starving the
// others. Results come back in the order of submission. For one thread.
template <typename Result>
class OrderedTasks {
 public:
  OrderedTasks(ThreadPool& pool, size_t max_tasks, uint64_t max_bytes)
      : pool_(pool), max_tasks_(max_tasks), max_bytes_(max_bytes) {}

  // Waits for the running tasks; the others do not start.
  ~OrderedTasks() {
    for (Task& task : tasks_) {
      if (!task.is_claimed->exchange(true)) task.result = {};
    }
    for (Task& task : tasks_) {
      if (task.result.valid()) task.result.wait();
    }
  }

  size_t size() const { return tasks_.size(); }
  bool empty() const { return tasks_.empty(); }
  bool full() const { return tasks_.size() >= max_tasks_ || bytes_ >= max_bytes_; }
  bool has_room_for(uint64_t bytes) const { return empty() || (!full() && bytes_ + bytes <= max_bytes_); }
  bool oldest_is_done() const {
    return !empty() && tasks_.front().result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  }

  // The task holds `bytes` until its result is taken.
  template <typename Work>
  void Submit(uint64_t bytes, Work work) {
    auto task = std::make_unique<std::packaged_task<Result()>>(std::move(work));
    std::future<Result> result = task->get_future();
    const Task& added = tasks_.emplace_back(std::move(task), std::move(result), bytes);
    bytes_ += bytes;
    pool_.Submit([run = added.run.get(), is_claimed = added.is_claimed, cancel = CancelScope::Current(),
                  owner = memory::CurrentOwner()] {
      if (is_claimed->exchange(true)) return;
      // A small object is credited to whoever frees it. If the task worked for nobody, the statement would stay charged
      // for all the rows that it has ever handed over.
      const memory::WorkingFor scope(owner);
      const CancelScope statement(cancel);
      std::packaged_task<Result()>(std::move(*run))();
    });
  }

  // Waits for it, and throws what it threw.
  Result TakeOldest() {
    // It may be queued behind other loads' tasks.
    while (tasks_.front().result.wait_for(kCancelPoll) != std::future_status::ready) CancelScope::ThrowIfCanceled();
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    bytes_ -= task.bytes;
    return task.result.get();
  }

 private:
  static constexpr Duration kCancelPoll = 100ms;

  struct Task {
    std::unique_ptr<std::packaged_task<Result()>> run;  // Kept here, since it may hold what the load owns.
    std::future<Result> result;
    uint64_t bytes = 0;
    // By the pool to run it, or by the destructor to drop it.
    std::shared_ptr<std::atomic<bool>> is_claimed = std::make_shared<std::atomic<bool>>(false);
  };

  ThreadPool& pool_;
  const size_t max_tasks_;
  const uint64_t max_bytes_;
  std::deque<Task> tasks_;
  uint64_t bytes_ = 0;
};

}  // namespace varve::load

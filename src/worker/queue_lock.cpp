#include "worker/queue_lock.h"

#include <boost/core/yield_primitives.hpp>
#include <utility>

namespace varve::worker {

void QueueLock::lock() {
  // About 10 µs in all. It is mostly held for less than one, and sleeping costs more than that.
  constexpr int kTries = 50;
  constexpr int kPausesPerTry = 8;
  for (int tries = 0; tries < kTries; ++tries) {
    if (mutex_.try_lock()) return;
    for (int pause = 0; pause < kPausesPerTry; ++pause) boost::core::sp_thread_pause();
  }
  mutex_.lock();
}

void QueueLock::unlock() {
  const auto bells = std::exchange(bells_, {});
  decltype(tasks_) tasks;
  if (!tasks_.empty() && !std::exchange(runs_tasks_, true)) tasks.swap(tasks_);
  mutex_.unlock();
  while (!tasks.empty()) {
    for (auto& task : tasks) task();
    tasks.clear();
    lock();
    tasks.swap(tasks_);
    runs_tasks_ = !tasks.empty();
    mutex_.unlock();
  }
  for (Bell* bell : bells) bell->Ring();
}

}  // namespace varve::worker

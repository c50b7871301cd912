#include "base/thread_pool.h"

#include <sched.h>

#include <system_error>
#include <utility>

#include "base/error.h"

namespace varve {

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (Thread& thread : threads_) thread.wake.notify_one();
  for (Thread& thread : threads_) thread.handle.join();
  if (retired_.joinable()) retired_.join();
}

void ThreadPool::Submit(std::move_only_function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (stopping_) return;
  tasks_.push_back(std::move(task));
  CallThread();
}

size_t ThreadPool::CountYoung() {
  while (!young_.empty() && Now() - young_.front()->began >= kYouth) young_.pop_front();
  return young_.size();
}

// One is always on its way while tasks wait, and calls the next when it takes one.
void ThreadPool::CallThread() {
  if (coming_ >= tasks_.size() || (coming_ > 0 && coming_ + CountYoung() >= most_young_)) return;
  if (!idle_.empty()) {
    Thread& thread = *idle_.back();
    idle_.pop_back();
    thread.called = true;
    ++coming_;
    thread.wake.notify_one();
  } else if (threads_.size() < max_threads_) {
    const auto thread = threads_.emplace(threads_.end());
    try {
      thread->handle = std::thread([this, thread] { Work(thread); });
      ++coming_;
    } catch (const std::system_error&) {
      threads_.pop_back();
      if (threads_.empty()) throw;  // Otherwise those that there are come back for the tasks.
    }
  }
}

void ThreadPool::Work(std::list<Thread>::iterator self) {
  std::unique_lock lock(mutex_);
  --coming_;
  while (!stopping_) {
    const bool too_soon = CountYoung() >= most_young_;
    if (too_soon && !tasks_.empty() && coming_ == 0) {
      ++coming_;
      const Instant aged = young_.front()->began + kYouth;
      self->wake.wait_until(lock, aged);
      --coming_;
      continue;
    }
    if (tasks_.empty() || too_soon) {
      idle_.push_back(&*self);
      if (self->wake.wait_for(lock, idle_limit_, [&] { return stopping_ || std::exchange(self->called, false); })) {
        --coming_;
        continue;
      }
      // A thread holds its stack and its allocators' pages, a few MB, and a burst can start a thousand.
      std::erase(idle_, &*self);
      std::thread previous = std::exchange(retired_, std::move(self->handle));
      threads_.erase(self);
      lock.unlock();
      if (previous.joinable()) previous.join();
      return;
    }
    auto task = std::move(tasks_.front());
    tasks_.pop_front();
    self->began = Now();
    if (most_young_ < max_threads_) {
      young_.push_back(&*self);
      CallThread();
    }
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    std::erase(young_, &*self);
  }
}

size_t UsableCpus() {
  cpu_set_t cpus;
  VARVE_CHECK(sched_getaffinity(0, sizeof cpus, &cpus) == 0);
  return CPU_COUNT(&cpus);
}

}  // namespace varve

#include "base/thread_pool.h"

#include <sched.h>

#include <atomic>
#include <set>
#include <thread>
#include <utility>

#include "base/error.h"
#include "base/thread_priority.h"

namespace varve {

// Asks again for the threads that the system has refused. A pool's own may all be waiting for tasks in its queue. It
// also starts those that a thread of low priority wants, since they would keep that priority for everyone's tasks.
class ThreadPool::Retrier {
 public:
  static Retrier& Get() {
    static Retrier& retrier = *new Retrier;  // Outlives every pool.
    return retrier;
  }

  void Add(ThreadPool& pool) {
    const std::lock_guard lock(mutex_);
    pools_.insert(&pool);
  }
  void Remove(ThreadPool& pool) {
    const std::lock_guard lock(mutex_);
    pools_.erase(&pool);
  }
  void Wake() {
    if (!is_due_.exchange(true)) is_due_.notify_one();
  }
  void WakeAfterPause() {
    pauses_ = true;
    Wake();
  }
  static bool IsThisThread() { return is_this_thread_; }

 private:
  static constexpr Duration kPause = 20ms;
  static constexpr size_t kMostAtOnce = 16;  // For each pool, whose lock it holds meanwhile.

  Retrier() { std::thread(&Retrier::Run, this).detach(); }

  [[noreturn]] void Run() {
    is_this_thread_ = true;
    while (true) {
      is_due_.wait(false);
      if (pauses_.exchange(false)) std::this_thread::sleep_for(kPause);
      is_due_ = false;
      const std::lock_guard lock(mutex_);
      for (ThreadPool* pool : pools_) {
        const std::lock_guard pool_lock(pool->mutex_);
        for (size_t left = std::min(pool->tasks_.size(), kMostAtOnce); left > 0; --left) pool->CallThread();
        if (pool->tasks_.size() > kMostAtOnce && pool->threads_.size() < pool->max_threads_) WakeAfterPause();
      }
    }
  }

  std::mutex mutex_;
  std::set<ThreadPool*> pools_;
  std::atomic<bool> is_due_ = false;
  std::atomic<bool> pauses_ = false;
  static inline thread_local bool is_this_thread_ = false;
};

ThreadPool::ThreadPool(size_t max_threads, Duration idle_limit, size_t most_young, size_t stack_bytes)
    : max_threads_(max_threads), idle_limit_(idle_limit), most_young_(most_young), stack_bytes_(stack_bytes) {
  const memory::WorkingFor never_refused(memory::kNobody);
  Retrier& retrier = Retrier::Get();
  if (const std::lock_guard lock(mutex_); !StartThread()) {
    throw Error(sqlstate::kOverloaded, "a node cannot start a thread; try again");
  }
  retrier.Add(*this);
}

ThreadPool::~ThreadPool() {
  Retrier::Get().Remove(*this);
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (Thread& thread : threads_) thread.wake.notify_one();
  for (Thread& thread : threads_) pthread_join(thread.handle, nullptr);
  if (retired_) pthread_join(*retired_, nullptr);
}

void ThreadPool::Queue(std::move_only_function<void()> task) {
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
    if (RunsBehindQueries() && !Retrier::IsThisThread()) {
      Retrier::Get().Wake();
    } else if (!StartThread()) {
      Retrier::Get().WakeAfterPause();
    }
  }
}

bool ThreadPool::StartThread() {
  Thread& thread = threads_.emplace_back(this);
  const auto run = [](void* self) noexcept -> void* {
    static_cast<Thread*>(self)->pool->Work(static_cast<Thread*>(self));
    return nullptr;
  };
  pthread_attr_t attributes;
  VARVE_CHECK(pthread_attr_init(&attributes) == 0 && pthread_attr_setstacksize(&attributes, stack_bytes_) == 0);
  const bool started = pthread_create(&thread.handle, &attributes, run, &thread) == 0;
  pthread_attr_destroy(&attributes);
  if (started) {
    ++coming_;
  } else {
    threads_.pop_back();
  }
  return started;
}

void ThreadPool::Work(Thread* self) {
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
      idle_.push_back(self);
      if (self->wake.wait_for(lock, idle_limit_, [&] { return stopping_ || std::exchange(self->called, false); })) {
        --coming_;
        continue;
      }
      // A thread holds its stack and its allocators' pages, a few MB, and a burst can start a thousand.
      std::erase(idle_, self);
      if (threads_.size() == 1) continue;
      const std::optional<pthread_t> previous = std::exchange(retired_, self->handle);
      threads_.remove_if([self](const Thread& thread) { return &thread == self; });
      lock.unlock();
      if (previous) pthread_join(*previous, nullptr);
      return;
    }
    auto task = std::move(tasks_.front());
    tasks_.pop_front();
    self->began = Now();
    if (most_young_ < max_threads_) {
      young_.push_back(self);
      CallThread();
    }
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    std::erase(young_, self);
  }
}

size_t UsableCpus() {
  cpu_set_t cpus;
  VARVE_CHECK(sched_getaffinity(0, sizeof cpus, &cpus) == 0);
  return CPU_COUNT(&cpus);
}

}  // namespace varve

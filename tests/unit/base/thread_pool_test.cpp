#include "base/thread_pool.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <latch>

#include "base/thread_priority.h"
#include "support/eventually.h"

namespace varve {
namespace {

ptrdiff_t CountThreads() { return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}); }

TEST(ThreadPool, EndsIdleThreadsAndStartsThemAgain) {
  constexpr int kThreads = 16;
  std::array<std::latch, 2> all_running = {std::latch(kThreads + 1), std::latch(kThreads + 1)};
  ThreadPool pool(kThreads, 5ms);
  const ptrdiff_t before = CountThreads();
  for (std::latch& running : all_running) {
    for (int i = 0; i < kThreads; ++i) pool.Submit([&running] { running.arrive_and_wait(); });
    running.arrive_and_wait();
    EXPECT_TRUE(test::Eventually([&] { return CountThreads() <= before; }));
  }
}

TEST(ThreadPool, NoThreadInheritsALowPriority) {
  constexpr int kThreads = 40;
  std::latch all_running(kThreads + 1);
  std::atomic<int> behind = 0;
  ThreadPool pool(kThreads);
  std::jthread([&] {
    RunBehindQueries();
    for (int i = 0; i < kThreads; ++i) {
      pool.Submit([&] {
        behind += RunsBehindQueries() ? 1 : 0;
        all_running.arrive_and_wait();
      });
    }
  }).join();
  all_running.arrive_and_wait();
  EXPECT_EQ(behind, 0);
}

TEST(ThreadPool, PacedTasksThatWaitForEachOtherAllBegin) {
  constexpr int kTasks = 12;
  std::latch all_running(kTasks + 1);
  const Instant began = Now();
  ThreadPool pool(100, 10s, 2);
  for (int i = 0; i < kTasks; ++i) pool.Submit([&all_running] { all_running.arrive_and_wait(); });
  all_running.arrive_and_wait();
  EXPECT_GE(Now() - began, (kTasks / 2 - 1) * ThreadPool::kYouth);
}

TEST(ThreadPool, LosesNoTaskWhileThreadsEnd) {
  constexpr int kTasks = 2000;
  std::latch done(kTasks);
  ThreadPool pool(3, 20us);
  for (int i = 0; i < kTasks; ++i) {
    pool.Submit([&done] { done.count_down(); });
    if (i % 4 == 0) std::this_thread::sleep_for(20us);
  }
  done.wait();
}

}  // namespace
}  // namespace varve

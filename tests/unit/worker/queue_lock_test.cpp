#include "worker/queue_lock.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>
#include <thread>

namespace varve::worker {
namespace {

TEST(QueueLockTest, TasksRunOnceInOrderAndWithoutTheLock) {
  constexpr int kThreads = 8;
  constexpr int kEach = 5000;
  QueueLock mutex;
  int next = 0;
  std::vector<int> ran;
  const auto add_tasks = [&] {
    for (int i = 0; i < kEach; ++i) {
      const std::lock_guard lock(mutex);
      mutex.RunAfterwards([&, number = next++] {
        ran.push_back(number);
        const std::lock_guard again(mutex);
      });
    }
  };
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) thread = std::jthread(add_tasks);
  threads.clear();
  EXPECT_TRUE(std::ranges::equal(ran, std::views::iota(0, kThreads * kEach)));
}

}  // namespace
}  // namespace varve::worker

#include "base/memory/nursery.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace varve::memory {
namespace {

// For this thread.
struct Statement {
  Account account{std::make_shared<Cancellation>()};
  WorkingFor work{account.owner()};
};

TEST(Nursery, ServesOnlyAStatementsSmallObjectsWithinAScope) {
  const Statement statement;
  EXPECT_EQ(ShortLived::Allocate(8, Bears::kWait), nullptr);
  const ShortLived scope;
  EXPECT_EQ(ShortLived::Allocate(0, Bears::kWait), nullptr);
  EXPECT_EQ(ShortLived::Allocate(5000, Bears::kWait), nullptr);
  const WorkingFor cache(kNobody);
  EXPECT_EQ(ShortLived::Allocate(8, Bears::kWait), nullptr);
  EXPECT_FALSE(ShortLived::Holds(&scope));
}

TEST(Nursery, ObjectsStayWholeUntilAnyThreadFreesThem) {
  std::mutex mutex;
  std::vector<std::span<uint8_t>> shared(500);
  const auto free = [](std::span<uint8_t> object) {
    if (object.empty()) return;
    EXPECT_EQ(std::ranges::count(object, static_cast<uint8_t>(object.size())), object.size());
    ShortLived::Free(object.data());
  };
  const auto work = [&](int seed) {
    std::mt19937 random(seed);
    const Statement statement;
    for (int scopes = 0; scopes < 500; ++scopes) {
      const ShortLived scope;
      for (size_t left = random() % 100; left > 0; --left) {
        const size_t size = 1 + random() % 1024;
        std::span object(static_cast<uint8_t*>(ShortLived::Allocate(size, Bears::kWait)), size);
        ASSERT_TRUE(ShortLived::Holds(object.data()));
        std::ranges::fill(object, static_cast<uint8_t>(size));
        if (const std::lock_guard lock(mutex); random() % 2 == 0) std::swap(object, shared[random() % shared.size()]);
        free(object);
      }
    }
  };
  std::vector<std::jthread> threads(4);
  for (int seed = 0; std::jthread& thread : threads) thread = std::jthread(work, ++seed);
  threads.clear();
  std::ranges::for_each(shared, free);
  EXPECT_EQ(ShortLived::UsedBytes(), 0);
}

TEST(Nursery, SurvivorsCanFillItOnlyWhileTheyLive) {
  const Statement statement;
  const auto allocate = [] {
    const ShortLived scope;
    return ShortLived::Allocate(8, Bears::kWait);
  };
  std::vector<void*> survivors;
  while (void* object = allocate()) survivors.push_back(object);
  EXPECT_EQ(ShortLived::UsedBytes(), 64 << 20);
  ShortLived::Free(survivors.front());
  EXPECT_EQ(allocate(), survivors.front());
  std::ranges::for_each(survivors, ShortLived::Free);
}

}  // namespace
}  // namespace varve::memory

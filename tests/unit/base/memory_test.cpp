#include <gtest/gtest.h>

#include <cstring>

#include "base/bounded_map.h"
#include "base/memory/buffer_pool.h"
#include "base/memory/recent_blocks.h"
#include "base/memory/registry.h"
#include "base/memory/tally.h"

namespace varve::memory {
namespace {

constexpr int64_t kMegabyte = 1 << 20;

// Tests keep the library's allocator, so this one counts by hand.
struct Statement {
  explicit Statement(int64_t bytes) {
    const WorkingFor scope(account.owner());
    tally.Charge(bytes, Bears::kNothing);
  }

  std::shared_ptr<Cancellation> cancel = std::make_shared<Cancellation>();
  Account account{cancel};
};

TEST(ExtentsTest, JoinsNeighboursAndTakesTheBestFit) {
  Extents free;
  for (const Extent extent : {Extent{0, 4}, {8, 4}, {20, 5}, {4, 4}}) free.Add(extent);
  EXPECT_FALSE(free.Take(13));
  EXPECT_EQ(free.Take(3)->first, 20);
  EXPECT_EQ(free.Take(12)->first, 0);
  EXPECT_EQ(free.TakeUpTo(100)->pages, 2);
  EXPECT_EQ(free.pages(), 0);
}

TEST(RecentBlocksTest, GiveTheNewestOfASizeFirstAndHoldFew) {
  std::array<std::array<void*, 128>, 3> blocks{};
  RecentBlocks recent;
  EXPECT_FALSE(recent.Keep(blocks.data(), 1024));
  recent.Open();
  EXPECT_TRUE(recent.Keep(blocks.data(), 1024));
  EXPECT_TRUE(recent.Keep(&blocks[1], 1024));
  EXPECT_FALSE(recent.Keep(&blocks[2], 1024));
  EXPECT_TRUE(recent.Keep(&blocks[2], 16));
  EXPECT_EQ(recent.Take(32), nullptr);
  EXPECT_EQ(recent.Take(1024), &blocks[1]);
  size_t released = 0;
  recent.Close([&](void*, size_t bytes) { released += bytes; });
  EXPECT_EQ(released, 1024 + 16);
  EXPECT_FALSE(recent.Keep(&blocks[1], 16));
}

TEST(RecentBlocksTest, RoundAsMimallocDoes) {
  for (size_t size = 0; size <= RecentBlocks::kLargest; ++size)
    ASSERT_EQ(RecentBlocks::Rounded(size), mi_good_size(size)) << size;
}

TEST(BufferPoolTest, KeepsFreedPagesForOtherSizesUntilTheyAreReleased) {
  BufferPool& pool = BufferPool::Get();
  void* large = pool.Allocate(4 * kMegabyte, kNobody).start;
  std::memset(large, 1, 4 * kMegabyte);
  pool.Free(large);

  const BufferPool::Buffer again = pool.Allocate(BufferPool::Rounded(20'000), kNobody);
  EXPECT_EQ(again.start, large);
  EXPECT_FALSE(again.is_fresh);
  pool.Free(again.start);
  pool.ClearShelves();
  EXPECT_EQ(pool.idle_bytes(), 4 * kMegabyte);

  pool.Release(4 * kMegabyte);
  const BufferPool::Buffer fresh = pool.Allocate(4 * kMegabyte, kNobody);
  EXPECT_TRUE(fresh.is_fresh);
  EXPECT_EQ(*static_cast<char*>(fresh.start), 0);
}

TEST(BufferPoolTest, TellsWhatWasTakenFromWhatStayedIdle) {
  BufferPool& pool = BufferPool::Get();
  pool.Free(pool.Allocate(8 * kMegabyte, kNobody).start);
  pool.TakeDemand();
  pool.Free(pool.Allocate(2 * kMegabyte, kNobody).start);
  const BufferPool::Demand demand = pool.TakeDemand();
  EXPECT_EQ(demand.taken_bytes, 2 * kMegabyte);
  EXPECT_EQ(demand.unneeded_bytes, 6 * kMegabyte);
  EXPECT_EQ(pool.TakeDemand().taken_bytes, 0);
  pool.Release(8 * kMegabyte);
}

TEST(BufferPoolTest, CountsThePagesThatWereNeverWritten) {
  BufferPool& pool = BufferPool::Get();
  const size_t before = pool.CountUntouchedBytes();
  void* large = pool.Allocate(64 * kMegabyte, kNobody).start;
  EXPECT_NEAR(pool.CountUntouchedBytes(), before + 64 * kMegabyte, 4 * kMegabyte);  // Huge pages blur its ends.
  std::memset(large, 1, 32 * kMegabyte);
  EXPECT_NEAR(pool.CountUntouchedBytes(), before + 32 * kMegabyte, 4 * kMegabyte);
  pool.Free(large);
  pool.Release(64 * kMegabyte);
}

TEST(BudgetTest, ABufferIsCreditedToItsOwnerWhoeverFreesIt) {
  const Statement maker(8 * kMegabyte);
  const Statement other(kMegabyte);
  const WorkingFor scope(other.account.owner());
  tally.Credit(3 * kMegabyte, maker.account.owner());
  EXPECT_EQ(maker.account.bytes(), 5 * kMegabyte);
  EXPECT_EQ(other.account.bytes(), kMegabyte);
}

TEST(BudgetTest, OnlyTheLargestStatementIsStoppedWhileItLetsGo) {
  const Statement small(10 * kMegabyte);
  const Statement large(50 * kMegabyte);
  for (int round = 0; round < 2; ++round) StopLargestStatements(20 * kMegabyte, 0);
  EXPECT_TRUE(large.cancel->canceled());
  EXPECT_FALSE(small.cancel->canceled());
  StopLargestStatements(55 * kMegabyte, 0);
  EXPECT_TRUE(small.cancel->canceled());
}

TEST(BudgetTest, OfTwoAboutAsLargeTheNewerIsStopped) {
  const Statement older(50 * kMegabyte);
  const Statement newer(45 * kMegabyte);
  const Statement newest(5 * kMegabyte);
  StopLargestStatements(kMegabyte, 0);
  EXPECT_TRUE(newer.cancel->canceled());
  EXPECT_FALSE(older.cancel->canceled() || newest.cancel->canceled());
}

TEST(BudgetTest, WhatCountsForNobodyCanCrowdAStatementOut) {
  const Statement within_share(150 * kMegabyte);
  totals.limit = 256 * kMegabyte;
  EXPECT_FALSE(within_share.account.WasCrowdedOut()) << "a limit of DuckDB's is not the node's";
  StopLargestStatements(kMegabyte, 0);
  EXPECT_TRUE(within_share.account.WasCrowdedOut());
  totals.limit = 160 * kMegabyte;
  EXPECT_FALSE(within_share.account.WasCrowdedOut());
  totals.limit = kNoLimit;
}

TEST(BudgetTest, ACanceledStatementIsRefusedOnlyIfItKeepsGrowingWhereItCanThrow) {
  const Statement statement(0);
  const WorkingFor scope(statement.account.owner());
  statement.cancel->Cancel(Error(sqlstate::kCanceled, "stop"));
  EXPECT_TRUE(ShouldStop());
  EXPECT_TRUE(tally.Charge(kMegabyte / 2, Bears::kRefusal));
  {
    const WorkingFor shared(kNobody);
    EXPECT_FALSE(ShouldStop());
    EXPECT_TRUE(tally.Charge(10 * kMegabyte, Bears::kRefusal));
  }
  EXPECT_FALSE(tally.Charge(10 * kMegabyte, Bears::kRefusal));
  EXPECT_EQ(statement.account.bytes(), kMegabyte / 2);
  EXPECT_TRUE(tally.Charge(10 * kMegabyte, Bears::kNothing));
  EXPECT_TRUE(tally.Charge(10 * kMegabyte, Bears::kWait));
}

TEST(BudgetTest, ACacheYieldsItsOldestEntriesAndKeepsAnEighth) {
  BoundedMap<int, int> cache(800);
  for (int key = 0; key < 8; ++key) cache.Insert(key, std::make_shared<int>(key), 100);
  EXPECT_EQ(AskCachesToYield(150), 200);
  EXPECT_FALSE(cache.Find(1));
  EXPECT_EQ(AskCachesToYield(10'000), 500);
  EXPECT_TRUE(cache.Find(7));
}

}  // namespace
}  // namespace varve::memory

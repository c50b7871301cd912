#include "schedule/balancer.h"

#include <gtest/gtest.h>

#include "schedule/worker_load.h"

namespace varve::schedule {
namespace {

constexpr catalog::FileId kHot = 7;

class BalancerTest : public ::testing::Test {
 protected:
  // Worker 1 has the first load, and spends most of it on kHot.
  std::vector<Balancer::Order> Plan(const std::vector<double>& loads) {
    now += kBalancingPeriod;
    for (WorkerId id = 1; const double load : loads) {
      workers[id] = {.name = std::to_string(id), .busy_threads = load, .last_status = now};
      ++id;
    }
    balancer.NoteWork(1, hottest, 100ms);
    balancer.NoteWork(1, kHot + 1, 10ms);
    return balancer.Plan(workers, now);
  }

  placement::Key hottest = kHot;
  Workers workers;
  Balancer balancer;
  Instant now{1h};
};

TEST_F(BalancerTest, CopiesNothingWhileTheLoadIsEvenOrLight) {
  EXPECT_TRUE(Plan({1, 0.95, 1}).empty());
  EXPECT_TRUE(Plan({0.3, 0, 0}).empty());
}

TEST_F(BalancerTest, CopiesTheHottestFileToAQuietWorkerAndWaitsForTheEffect) {
  const std::vector<Balancer::Order> orders = Plan({1, 0.7, 0.1});
  ASSERT_EQ(orders.size(), 1);
  EXPECT_EQ(orders[0].key, kHot);
  EXPECT_EQ(orders[0].to, 3);

  HeldCopies held(100);
  ASSERT_TRUE(held.Begin(kHot, now));
  balancer.NoteCopies(3, held.Describe(), now);
  for (int i = 0; i < 100; ++i) EXPECT_TRUE(Plan({1, 0.1, 0.1}).empty());
  EXPECT_TRUE(balancer.HoldersOf(kHot).empty());

  held.End(60, now);
  balancer.NoteCopies(3, held.Describe(), now);
  EXPECT_TRUE(std::ranges::equal(balancer.HoldersOf(kHot), std::vector<WorkerId>{3}));
  EXPECT_TRUE(Plan({1, 0.1, 0.1}).empty());
  now += kTimeToSettle;
  EXPECT_EQ(Plan({1, 0.1, 0.1}).at(0).to, 2);
  balancer.Forget(3);
  EXPECT_TRUE(balancer.HoldersOf(kHot).empty());
}

TEST_F(BalancerTest, CopiesAGroupOnlyFromAWorkerThatStaysTheBusiest) {
  hottest = placement::GroupOf(1, {}, 1);
  for (int i = 0; i < 100; ++i) {
    EXPECT_TRUE(Plan({0.9, 0.3, 0.3}).empty());
    EXPECT_TRUE(Plan({0.2, 0.65, 0.65}).empty());
  }
  const Instant began = now;
  while (Plan({0.9, 0.3, 0.3}).empty()) ASSERT_LT(now - began, 3s);
}

TEST_F(BalancerTest, TasksGoWhereTheFewestAreForEachThread) {
  workers = {{1, {.name = "a", .threads = 1}}, {2, {.name = "b", .threads = 3}}, {3, {.name = "c", .silent = true}}};
  const auto place = [&](uint64_t scan) { return balancer.PlaceTask(scan, workers, Owners(workers, "")); };
  std::multimap<WorkerId, uint64_t> placed;
  for (uint64_t scan = 1; scan <= 8; ++scan) placed.emplace(place(scan), scan);
  EXPECT_EQ(std::pair(placed.count(1), placed.count(2)), std::pair(2UZ, 6UZ));
  balancer.EndTask(placed.find(1)->second);
  EXPECT_EQ(place(9), 1);
}

TEST(HeldCopies, ComeOneAtATimeWithinABudgetAndLapseUnused) {
  HeldCopies held(100);
  const Instant now(1h);
  EXPECT_TRUE(held.Begin(1, now));
  EXPECT_FALSE(held.Begin(2, now));
  held.End(60, now);
  EXPECT_EQ(held.room(), 40);
  held.NoteUse(1, now + kCopyLifetime);
  held.Expire(now + 2 * kCopyLifetime);
  EXPECT_EQ(held.Describe().keys_size(), 1);
  held.Expire(now + 3 * kCopyLifetime);
  EXPECT_EQ(held.room(), 100);
}

TEST(HeldCopies, AnOldOwnerKeepsWhatFitsTheSameBudget) {
  HeldCopies held(100);
  for (const catalog::FileId file : {1, 2, 3}) held.AddWarmed(file, 40, Instant(1h));
  EXPECT_EQ(held.Describe().keys_size(), 2);
}

}  // namespace
}  // namespace varve::schedule

#include "cluster/staffing.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <ranges>

namespace varve::cluster {
namespace {

using placement::pb::Member;
using testing::ElementsAre;

struct Fleet {
  explicit Fleet(const std::vector<uint32_t>& slots) {
    for (const uint32_t count : slots) AddHost(count);
  }

  void AddHost(uint32_t slots) {
    Member& host = roster.members.emplace_back();
    host.set_role(Member::HOST);
    host.set_incarnation(++hosts_ever);
    host.set_name(fmt::format("host-{}", hosts_ever));
    host.set_worker_slots(slots);
  }

  void Resize(const std::map<std::string, uint32_t>& sizes) {
    roster.warehouses.clear();
    for (const auto& [name, size] : sizes) {
      roster.warehouses.emplace_back().set_name(name);
      roster.warehouses.back().set_size(size);
    }
  }

  // One host acts on a roster that may be out of date.
  void Act(size_t index, const placement::Roster& seen) {
    Member& host = roster.members[index];
    const Workers assigned = AssignWorkers(seen, host);
    host.clear_claimed_workers();
    for (const auto& [name, warehouse] : assigned) host.add_claimed_workers(name);
  }

  void AllAct() {
    const placement::Roster seen = roster;
    for (size_t i = 0; i < roster.members.size(); ++i) Act(i, seen);
  }

  std::vector<int> Counts() const {
    return {std::from_range, roster.members | std::views::transform(&Member::claimed_workers_size)};
  }

  std::multimap<std::string, std::string> HostsByWorker() const {
    std::multimap<std::string, std::string> hosts;
    for (const Member& host : roster.members) {
      for (const std::string& worker : host.claimed_workers()) hosts.emplace(worker, host.name());
    }
    return hosts;
  }

  placement::Roster roster;
  int hosts_ever = 0;
};

TEST(Staffing, SpreadsAWarehouseInProportionToSlots) {
  Fleet fleet({8, 8, 16});
  fleet.Resize({{"main", 16}});
  fleet.AllAct();
  EXPECT_THAT(fleet.Counts(), ElementsAre(4, 4, 8));
}

TEST(Staffing, PassesOverHostsThatLackTheStore) {
  Fleet fleet({2, 2, 2});
  fleet.roster.members[0].set_misses_store(true);
  fleet.roster.members[1].set_misses_store(true);
  fleet.Resize({{"main", 1}});
  fleet.AllAct();
  EXPECT_THAT(fleet.Counts(), ElementsAre(0, 0, 1));
}

TEST(Staffing, MovesNoWorkerOnAResizeOrForANewHost) {
  Fleet fleet({8, 8});
  fleet.Resize({{"main", 6}});
  fleet.AllAct();
  const auto before = fleet.HostsByWorker();
  fleet.AddHost(8);
  fleet.Resize({{"main", 9}, {"etl", 3}});
  fleet.AllAct();
  EXPECT_THAT(fleet.Counts(), ElementsAre(4, 4, 4));
  fleet.Resize({{"main", 6}});
  fleet.AllAct();
  EXPECT_EQ(fleet.HostsByWorker(), before);
}

TEST(Staffing, AShrinkLeavesNoWarehouseOnOneHost) {
  Fleet fleet({100});
  fleet.Resize({{"main", 3}});
  fleet.AllAct();
  fleet.Resize({{"main", 4}});
  fleet.AddHost(2);
  fleet.AllAct();
  EXPECT_THAT(fleet.Counts(), ElementsAre(3, 1));
  fleet.Resize({{"main", 2}});
  for (int round = 0; round < 3; ++round) {
    fleet.AllAct();
    EXPECT_THAT(fleet.Counts(), ElementsAre(1, 1));
  }
}

TEST(Staffing, SharesTooFewSlotsBetweenWarehouses) {
  Fleet fleet({3});
  fleet.Resize({{"etl", 100}, {"main", 100}});
  fleet.AllAct();
  EXPECT_THAT(fleet.roster.members[0].claimed_workers(), ElementsAre("worker-etl-0", "worker-etl-1", "worker-main-0"));
}

TEST(Staffing, AWarehouseWithoutWorkersBorrowsOneSlotOfTheLargest) {
  Fleet fleet({3, 3});
  fleet.Resize({{"bi", 2}, {"etl", 4}, {"main", 0}});
  fleet.AllAct();
  const auto before = fleet.HostsByWorker();
  auto expected = before;
  expected.emplace("worker-main-0", expected.extract("worker-etl-3").mapped());
  fleet.Resize({{"bi", 2}, {"etl", 4}, {"main", 3}});
  for (int round = 0; round < 3; ++round) {
    fleet.AllAct();
    EXPECT_EQ(fleet.HostsByWorker(), expected);
  }
  fleet.Resize({{"bi", 2}, {"etl", 4}, {"main", 0}});
  fleet.AllAct();
  EXPECT_EQ(fleet.HostsByWorker(), before);
}

TEST(Staffing, NoWarehouseLosesItsOnlyWorker) {
  Fleet fleet({2});
  fleet.Resize({{"etl", 2}, {"main", 2}});
  fleet.AllAct();
  fleet.Resize({{"bi", 1}, {"etl", 2}, {"main", 2}});
  fleet.AllAct();
  EXPECT_THAT(fleet.roster.members[0].claimed_workers(), ElementsAre("worker-etl-0", "worker-main-0"));
}

TEST(Staffing, TooFewSlotsEndUpServingEveryWarehouseFromAnyStaleViews) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    Fleet fleet({1, 2, 3});
    std::vector<placement::Roster> history;
    for (int step = 0; step < 30; ++step) {
      fleet.Resize({{"a", random() % 9}, {"b", random() % 3}, {"c", random() % 9}, {"d", random() % 2}});
      history.push_back(fleet.roster);
      const placement::Roster& seen = history[random() % history.size()];
      fleet.Act(random() % fleet.roster.members.size(), seen);
    }
    for (int round = 0; round < 3; ++round) fleet.AllAct();
    const auto settled = fleet.HostsByWorker();
    const Workers wanted = WantedWorkers(fleet.roster.warehouses);
    std::set<std::string> unserved(std::from_range, std::views::values(wanted));
    for (const auto& [worker, host] : settled) unserved.erase(wanted.at(worker));
    ASSERT_THAT(unserved, testing::IsEmpty()) << "seed " << seed;
    fleet.AllAct();
    ASSERT_EQ(fleet.HostsByWorker(), settled) << "seed " << seed;
  }
}

TEST(Staffing, ReplacesALostHostsWorkersOnlyOnceTheyAreGone) {
  Fleet fleet({4, 4});
  fleet.Resize({{"main", 2}});
  fleet.AllAct();
  Member orphan;
  orphan.set_name(fleet.roster.members[1].claimed_workers(0));
  fleet.roster.members[1] = orphan;
  EXPECT_EQ(AssignWorkers(fleet.roster, fleet.roster.members[0]).size(), 1);
  fleet.roster.members.pop_back();
  EXPECT_EQ(AssignWorkers(fleet.roster, fleet.roster.members[0]).size(), 2);
}

TEST(Staffing, ConvergesFromAnyStaleViews) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    Fleet fleet({6, 10, 10, 14});
    std::vector<placement::Roster> history;
    for (int step = 0; step < 30; ++step) {
      if (step % 5 == 0) fleet.Resize({{"main", random() % 21}, {"etl", random() % 21}});
      history.push_back(fleet.roster);
      placement::Roster seen = history[random() % history.size()];
      seen.members.erase(seen.members.begin() + random() % seen.members.size());
      fleet.Act(random() % fleet.roster.members.size(), seen);
    }
    fleet.AllAct();
    const auto settled = fleet.HostsByWorker();
    const Workers wanted = WantedWorkers(fleet.roster.warehouses);
    ASSERT_TRUE(std::ranges::equal(std::views::keys(settled), std::views::keys(wanted))) << "seed " << seed;
    fleet.AllAct();
    ASSERT_EQ(fleet.HostsByWorker(), settled) << "seed " << seed;
  }
}

TEST(Staffing, KeepsAWarehousesNameOutOfPaths) {
  EXPECT_EQ(WorkerName("night_etl", 12), "worker-night_etl-12");
  for (const std::string& name : {std::string("../../etc"), std::string("a b"), std::string(300, 'a')}) {
    EXPECT_THAT(WorkerName(name, 3), testing::MatchesRegex("worker-[0-9A-F]{16}X-3"));
  }
}

}  // namespace
}  // namespace varve::cluster

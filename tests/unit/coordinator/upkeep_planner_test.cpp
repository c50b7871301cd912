#include "coordinator/upkeep/upkeep_planner.h"

#include <gtest/gtest.h>

namespace varve::coordinator {
namespace {

using Outcome = UpkeepPlanner::Outcome;
using Ids = std::set<catalog::DefinitionId>;

constexpr catalog::TableId kTable = 7;
constexpr Instant kStart = Instant() + 1h;

TEST(UpkeepPlanner, ASettledTableIsVisitedAgainForACommit) {
  UpkeepPlanner planner;
  ASSERT_TRUE(planner.IsDue(kTable, {.version = 1}, kStart));
  planner.NoteVisit(kTable, {.version = 1}, Outcome::kNothingToDo, 1ms, kStart);
  EXPECT_FALSE(planner.IsDue(kTable, {.version = 1}, kStart + 5s));
  EXPECT_TRUE(planner.IsDue(kTable, {.version = 2}, kStart + 1s));
  EXPECT_TRUE(planner.IsDue(kTable, {.version = 1, .registry_revision = 1}, kStart + 1s));
  EXPECT_TRUE(planner.IsDue(kTable, {.version = 1, .required = {5}}, kStart + 1s));
  EXPECT_TRUE(planner.IsDue(kTable, {.version = 1}, kStart + 10s));
}

TEST(UpkeepPlanner, OnlyAVisitThatBuiltIsFollowedAtOnce) {
  UpkeepPlanner planner;
  planner.NoteVisit(kTable, {}, Outcome::kBuilt, 1s, kStart);
  EXPECT_TRUE(planner.IsDue(kTable, {}, kStart));
  planner.NoteVisit(kTable, {}, Outcome::kPutOff, 100ms, kStart);
  EXPECT_FALSE(planner.IsDue(kTable, {.version = 2}, kStart + 2s));
  EXPECT_TRUE(planner.IsDue(kTable, {}, kStart + 3s));
}

TEST(UpkeepPlanner, WorkThatIsNotUrgentKeepsToATenthOfTheCores) {
  UpkeepPlanner planner;
  planner.Charge(kStart, 100s, /*threads=*/20);  // It takes two cores 50 s, of which 30 were saved up.
  EXPECT_FALSE(planner.HasCredit(kStart + 19s));
  EXPECT_TRUE(planner.HasCredit(kStart + 21s));
}

TEST(UpkeepPlanner, AHurryNeedsBusyQueriesAndASortThatAdvances) {
  UpkeepPlanner planner;
  EXPECT_FALSE(planner.ConsiderHurry(kTable, 0.9, /*busy_share=*/0.01, 1000, kStart));
  EXPECT_FALSE(planner.ConsiderHurry(kTable, 0.5, /*busy_share=*/1, 1000, kStart));
  EXPECT_TRUE(planner.ConsiderHurry(kTable, 0.9, /*busy_share=*/1, 1000, kStart));
  planner.ConsiderHurry(kTable, 0.5, 0, 500, kStart + 4min);
  planner.ConsiderHurry(kTable, 0.5, 0, 500, kStart + 8min);
  EXPECT_TRUE(planner.IsHurried(kTable, kStart + 8min));
  EXPECT_FALSE(planner.IsHurried(kTable, kStart + 10min));
}

TEST(UpkeepPlanner, UpkeepGoesFirstOnlyWhileQueriesWantMostCoresAndMuchIsToBeGained) {
  UpkeepPlanner planner;
  const auto hurry_for = [&](double gain, double busy_share) {
    planner.ConsiderHurry(kTable, gain, busy_share, 0, kStart);
    return planner.HurryOf(kTable, kStart);
  };
  EXPECT_EQ(hurry_for(0.5, 1), Hurry::kNone);
  EXPECT_EQ(hurry_for(0.9, 0.2), Hurry::kBesideQueries);
  EXPECT_EQ(hurry_for(0.2, 1), Hurry::kBesideQueries);
  EXPECT_EQ(hurry_for(0.5, 1), Hurry::kBeforeQueries);
  EXPECT_EQ(planner.HurryOf(kTable, kStart + 10min), Hurry::kNone);
}

TEST(UpkeepPlanner, SummariesAwaitOnlyALongSortThatAdvances) {
  EXPECT_TRUE(UpkeepPlanner::IsLongSort(20'000'000'000, 256));
  EXPECT_FALSE(UpkeepPlanner::IsLongSort(200'000'000, 12));
  UpkeepPlanner planner;
  EXPECT_TRUE(planner.DoSummariesAwaitSort(kTable, 1000, kStart));
  EXPECT_TRUE(planner.DoSummariesAwaitSort(kTable, 900, kStart + 10min));
  EXPECT_FALSE(planner.DoSummariesAwaitSort(kTable, 901, kStart + 20min));
  EXPECT_TRUE(planner.DoSummariesAwaitSort(kTable, 800, kStart + 21min));
  EXPECT_FALSE(planner.DoSummariesAwaitSort(kTable, 0, kStart + 22min));
}

TEST(UpkeepPlanner, LongBuildsOfOneSummaryGetGrowingPausesWhileTheyFollowEachOther) {
  UpkeepPlanner planner;
  Instant now = kStart;
  const auto pause_after = [&](Duration build) {
    planner.NoteBuild(kTable, 1, now, now + build);
    const Instant ended = now += build;
    EXPECT_TRUE(planner.MayBuild(kTable, 2, now));
    while (!planner.MayBuild(kTable, 1, now)) now += 1min;
    return now - ended;
  };
  for (int build = 0; build < 3; ++build) EXPECT_EQ(pause_after(10s), 0min);
  for (const Duration pause : {0min, 2min, 6min, 14min, 14min}) EXPECT_EQ(pause_after(2min), pause);
  now += 1h;
  EXPECT_EQ(pause_after(2min), 0min);
}

TEST(UpkeepPlanner, WhatRetiresMakesRoomForItsSuccessor) {
  const Transition transition{.retiring = {1, 2, 3}};
  EXPECT_EQ(UpkeepPlanner::ToEvict(transition, {{1, 0.01}, {2, 0.3}, {3, 0.1}, {4, 0.05}}, 0.5), Ids{});
  EXPECT_EQ(UpkeepPlanner::ToEvict(transition, {{1, 0.01}, {2, 0.3}, {3, 0.1}, {4, 0.2}}, 0.5), Ids{2});
  EXPECT_EQ(UpkeepPlanner::ToEvict(transition, {{1, 0.01}, {2, 0.3}, {3, 0.1}, {4, 0.45}}, 0.5), (Ids{2, 3}));
}

TEST(UpkeepPlanner, WhatIsNoLongerChosenServesUntilItsSuccessorIsBuilt) {
  UpkeepPlanner planner;
  planner.Adopt(kTable, {.gain = 0.05, .wanted = {3}, .chosen_before = {1, 2}, .covered = {{1, 1.0}}}, kStart);
  const Transition transition = planner.OpenTransitions().at(kTable);
  EXPECT_EQ(transition.retiring, Ids{1});
  EXPECT_EQ(transition.minor, Ids{3});
  EXPECT_FALSE(UpkeepPlanner::CanEnd(transition, {0.5}, kStart + 1min));
  EXPECT_TRUE(UpkeepPlanner::CanEnd(transition, {1.0}, kStart + 1min));
  EXPECT_TRUE(UpkeepPlanner::CanEnd(transition, {0.5}, kStart + 10min));
  planner.EndTransition(kTable);
  EXPECT_TRUE(planner.OpenTransitions().empty());
}

}  // namespace
}  // namespace varve::coordinator

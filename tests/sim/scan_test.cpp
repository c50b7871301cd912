#include <gtest/gtest.h>

#include "sim/runner.h"

namespace varve::sim {
namespace {

TEST(ScanSimulation, CountsEveryRowGroupOnce) {
  const auto failure = RunSeeds(Scenarios().at("scan"), {.seeds = 10'000, .threads = 2});
  EXPECT_FALSE(failure) << "seed " << failure->seed << ": " << failure->reason;
}

TEST(ScanSimulation, OneSlowThreadFinishesAfterTheUsualLimit) {
  EXPECT_FALSE(RunSeeds(Scenarios().at("scan"), {.first_seed = 551'289}));
}

TEST(ScanSimulation, FinishesHoweverOftenTheWarehouseResizes) {
  const auto failure = RunSeeds(Scenarios().at("scan-resizes"), {.seeds = 1'000, .threads = 2});
  EXPECT_FALSE(failure) << "seed " << failure->seed << ": " << failure->reason;
  EXPECT_TRUE(RunSeeds(Scenarios().at("scan-resizes"), {.seeds = 1'000, .threads = 2, .sabotage = "forgive-resizes"}));
}

TEST(ScanSimulation, SickWorkersFailNoQueryThatOthersCanAnswer) {
  const Scenario sickness = Scenarios().at("scan-sickness");
  const auto failure = RunSeeds(sickness, {.seeds = 1'000, .threads = 2});
  EXPECT_FALSE(failure) << "seed " << failure->seed << ": " << failure->reason;
  EXPECT_TRUE(RunSeeds(sickness, {.seeds = 1'000, .threads = 2, .sabotage = "try-other-workers"}));
}

TEST(ScanSimulation, ScansThatAreIssuedAsTheyGoStayExactAndBounded) {
  for (const char* scenario : {"scan-stepwise", "shuffle-stepwise"}) {
    const auto failure = RunSeeds(Scenarios().at(scenario), {.seeds = 3'000, .threads = 2});
    EXPECT_FALSE(failure) << scenario << ", seed " << failure->seed << ": " << failure->reason;
  }
  for (const char* rule : {"issue-further", "wait-for-room"})
    EXPECT_TRUE(RunSeeds(Scenarios().at("scan-stepwise"), {.seeds = 1'000, .threads = 2, .sabotage = rule})) << rule;
}

class ScanSabotage : public ::testing::TestWithParam<const char*> {};

TEST_P(ScanSabotage, IsCaught) {
  EXPECT_TRUE(RunSeeds(Scenarios().at("scan"), {.seeds = 50'000, .threads = 2, .sabotage = GetParam()}));
}

INSTANTIATE_TEST_SUITE_P(Rules, ScanSabotage,
                         ::testing::Values("reject-overlap", "reject-repeated-unit", "reissue-rejected", "reissue-lost",
                                           "reissue-silent", "use-warming", "spare-warming"));

TEST(ShuffleSimulation, NeverMixesAttemptsOrLosesRows) {
  for (const auto& [scenario, seeds] : {std::pair("shuffle", 3'000U), {"shuffle-wide", 500U}}) {
    const auto failure = RunSeeds(Scenarios().at(scenario), {.seeds = seeds, .threads = 2});
    EXPECT_FALSE(failure) << scenario << ", seed " << failure->seed << ": " << failure->reason;
  }
}

TEST(ShuffleSimulation, AShrinkRedoesNothing) {
  const auto failure = RunSeeds(Scenarios().at("shuffle-shrinks"), {.seeds = 2'000, .threads = 2});
  EXPECT_FALSE(failure) << "seed " << failure->seed << ": " << failure->reason;
  EXPECT_TRUE(RunSeeds(Scenarios().at("shuffle-shrinks"), {.seeds = 2'000, .threads = 2, .sabotage = "move-outputs"}));
}

TEST(ShuffleSimulation, SparesChangeNoAnswerAndAreFreed) {
  for (const char* scenario : {"spares", "spares-wide", "spares-churn", "spares-shrinks"}) {
    const auto failure = RunSeeds(Scenarios().at(scenario), {.seeds = 1'000, .threads = 2});
    EXPECT_FALSE(failure) << scenario << ", seed " << failure->seed << ": " << failure->reason;
  }
}

TEST(ShuffleSimulation, LossesRedoNothingThatHasASpare) {
  const Scenario losses = Scenarios().at("shuffle-losses");
  const auto failure = RunSeeds(losses, {.seeds = 500, .threads = 2});
  EXPECT_FALSE(failure) << "seed " << failure->seed << ": " << failure->reason;
  for (const char* rule : {"keep-spares", "renew-spares"})
    EXPECT_TRUE(RunSeeds(losses, {.seeds = 300, .threads = 2, .sabotage = rule})) << rule;
}

// The other scenarios meet this less than once in 50,000 seeds.
TEST(ShuffleSimulation, OutputsThatMoveDuringALossNeverPassForAWholeBroadcast) {
  const Scenario churn = Scenarios().at("shuffle-churn");
  const auto failure = RunSeeds(churn, {.seeds = 1'000, .threads = 2});
  EXPECT_FALSE(failure) << "seed " << failure->seed << ": " << failure->reason;
  EXPECT_TRUE(RunSeeds(churn, {.seeds = 50'000, .threads = 2, .sabotage = "relocate-whole-lists"}));
}

class ShuffleSabotage : public ::testing::TestWithParam<const char*> {};

TEST_P(ShuffleSabotage, IsCaught) {
  EXPECT_TRUE(RunSeeds(Scenarios().at("shuffle"), {.seeds = 50'000, .threads = 2, .sabotage = GetParam()}));
}

INSTANTIATE_TEST_SUITE_P(Rules, ShuffleSabotage,
                         ::testing::Values("redo-lost-output", "redo-downstream", "redo-transitively",
                                           "restart-statement", "fail-old-attempts", "discard-at-restart",
                                           "avoid-unreadable", "release-unclaimed"));

}  // namespace
}  // namespace varve::sim

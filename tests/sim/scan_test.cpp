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

class ScanSabotage : public ::testing::TestWithParam<const char*> {};

TEST_P(ScanSabotage, IsCaught) {
  EXPECT_TRUE(RunSeeds(Scenarios().at("scan"), {.seeds = 50'000, .threads = 2, .sabotage = GetParam()}));
}

INSTANTIATE_TEST_SUITE_P(Rules, ScanSabotage,
                         ::testing::Values("reject-overlap", "reject-repeated-unit", "reissue-rejected", "reissue-lost",
                                           "reissue-silent", "use-warming", "spare-warming"));

}  // namespace
}  // namespace varve::sim

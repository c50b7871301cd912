#include <gtest/gtest.h>

#include "sim/runner.h"

namespace varve::sim {
namespace {

TEST(ScanSimulation, CountsEveryRowGroupOnce) {
  const auto failure = RunSeeds(Scenarios().at("scan"), {.seeds = 10'000, .threads = 2});
  EXPECT_FALSE(failure) << "seed " << failure->seed << ": " << failure->reason;
}

class ScanSabotage : public ::testing::TestWithParam<const char*> {};

TEST_P(ScanSabotage, IsCaught) {
  EXPECT_TRUE(RunSeeds(Scenarios().at("scan"), {.seeds = 50'000, .threads = 2, .sabotage = GetParam()}));
}

INSTANTIATE_TEST_SUITE_P(Rules, ScanSabotage,
                         ::testing::Values("reject-overlap", "reject-repeated-unit", "reissue-rejected", "reissue-lost",
                                           "reissue-silent"));

}  // namespace
}  // namespace varve::sim

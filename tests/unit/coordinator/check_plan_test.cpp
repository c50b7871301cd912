#include "coordinator/upkeep/check_plan.h"

#include <gtest/gtest.h>

namespace varve::coordinator {
namespace {

// Returns how many checks of a month ran, and which share of all CPU they took.
std::pair<int, double> RunForAMonth(uint64_t rows, Duration work, double threads) {
  const Instant start = Now();
  CheckPlan plan(start);
  int checks = 0;
  for (Instant now = start; now < start + 720h; now += 10s) {
    if (!plan.TakeTurn(now) || !plan.Affords(rows, threads, now)) continue;
    plan.Charge(work, threads, now);
    ++checks;
  }
  return {checks, checks * (work / 1.0s) / (720h / 1.0s) / threads};
}

TEST(CheckPlanTest, CheapChecksRestForMinutes) { EXPECT_NEAR(RunForAMonth(1000, 1ms, 2).first, 720 * 12, 1); }

TEST(CheckPlanTest, DearChecksStayUnderOnePercentThoughTheyCostMoreThanExpected) {
  for (const Duration work : {Duration(20s), Duration(200s), Duration(2000s)}) {
    const auto [checks, share] = RunForAMonth(100'000'000, work, 8);
    EXPECT_GT(checks, 10);
    EXPECT_LT(share, 0.01);
  }
}

}  // namespace
}  // namespace varve::coordinator

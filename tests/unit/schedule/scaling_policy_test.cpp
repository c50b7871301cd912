#include "schedule/scaling_policy.h"

#include <gtest/gtest.h>

#include <random>

namespace varve::schedule {
namespace {

using Sample = ScalingPolicy::Sample;
using Sizes = std::vector<uint32_t>;

constexpr Duration kPeriod = kSamplePeriod;

class ScalingPolicyTest : public ::testing::Test {
 protected:
  ScalingPolicyTest() {
    warehouse.set_min_size(8);
    warehouse.set_max_size(96);
    warehouse.set_size(8);
  }

  // The steps taken while `sample` tells the load.
  Sizes Run(Duration time, const std::function<Sample()>& sample) {
    Sizes steps;
    for (const Instant end = now + time; now < end;) {
      const auto size = policy.Observe(warehouse, sample(), now += kPeriod);
      if (!size) continue;
      steps.push_back(*size);
      warehouse.set_size(*size);
      warehouse.set_revision(warehouse.revision() + 1);
    }
    return steps;
  }

  Sizes Hold(Duration time, double demand, double utilization) {
    return Run(time, [&] { return Sample{warehouse.size(), demand, utilization}; });
  }

  // Dashboards of eight tiles arrive at random, and keep `workers` busy on average. A tile is one worker-second.
  Sizes Serve(Duration time, double workers) {
    constexpr double kTiles = 8;
    const double seconds = 1.0 * kPeriod / 1s;
    return Run(time, [&] {
      const double size = warehouse.size();
      backlog = std::min(backlog + kTiles * std::poisson_distribution(workers * seconds / kTiles)(random), 64.0 + size);
      const double done = std::min(backlog, size * seconds);
      backlog -= done;
      return Sample{warehouse.size(), backlog, done / (size * seconds)};
    });
  }

  ScalingPolicy policy;
  catalog::pb::Warehouse warehouse;
  Instant now{1h};
  std::seed_seq seed{1};
  std::mt19937 random{seed};
  double backlog = 0;
};

TEST_F(ScalingPolicyTest, GrowsOnAStandingQueueAndShrinksByHalvesWithinTheRange) {
  EXPECT_EQ(Hold(21s, 3, 1), Sizes{12});
  EXPECT_EQ(Hold(1min, 50, 1), (Sizes{24, 48, 96}));
  EXPECT_EQ(Hold(10min, 0, 0), (Sizes{56, 28, 14, 8}));
}

TEST_F(ScalingPolicyTest, IgnoresBurstsAndOneQueryThatFillsTheWarehouse) {
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(Hold(3s, 100, 1), Sizes{});
    EXPECT_EQ(Hold(3s, 0, 0), Sizes{});
  }
  warehouse.set_size(32);
  EXPECT_EQ(Hold(10min, 1, 1), Sizes{});
}

TEST_F(ScalingPolicyTest, WaitsForTheWorkersOfItsLastStep) {
  EXPECT_EQ(Run(10min, [] { return Sample{8, 50, 1}; }), Sizes{16});
}

TEST_F(ScalingPolicyTest, DoesNotShrinkOnWhatItCannotSee) {
  warehouse.set_size(64);
  EXPECT_EQ(Run(10min, [] { return Sample{.ready_workers = 64, .complete = false}; }), Sizes{});
  EXPECT_EQ(Hold(29s, 0, 0), Sizes{});
  now += 1min;
  EXPECT_EQ(Hold(29s, 0, 0), Sizes{});
  EXPECT_EQ(Hold(2s, 0, 0), Sizes{32});
}

TEST_F(ScalingPolicyTest, AStepByAnotherCoordinatorStartsItsWindowsAnew) {
  Hold(4s, 50, 1);
  warehouse.set_size(16);
  EXPECT_EQ(Hold(4s, 50, 1), Sizes{});
}

TEST_F(ScalingPolicyTest, SettlesUnderAnySteadyLoad) {
  for (const double workers : {1, 3, 5, 7, 10, 14, 20, 30, 45, 70, 20, 6}) {
    Serve(10min, workers);
    const Sizes steps = Serve(1h, workers);
    EXPECT_LE(steps.size(), 4U) << workers << ": " << testing::PrintToString(steps);
    EXPECT_GE(warehouse.size(), workers);
    EXPECT_LE(warehouse.size(), std::max(8.0, 7 * workers));
  }
}

TEST_F(ScalingPolicyTest, StopsFollowingALoadThatComesBackEveryFewMinutes) {
  const auto cycles = [&](int count) {
    size_t steps = 0;
    for (int i = 0; i < count; ++i) steps += Serve(1min, 30).size() + Serve(2min, 3).size();
    return steps;
  };
  EXPECT_GT(cycles(10), 4U);
  EXPECT_LE(cycles(15), 2U);
}

TEST_F(ScalingPolicyTest, SuspendsOnlyOnceAllCoordinatorsHaveBeenIdleAndResumesAtTheFirstUse) {
  const auto hold = [&](Duration time, bool complete, bool was_used) {
    return Run(time, [&] { return Sample{.complete = complete, .was_used = was_used}; });
  };
  warehouse.set_suspend_after_us(Duration(1min).count());
  warehouse.set_size_when_resumed(8);
  EXPECT_EQ(hold(2min, false, false), Sizes());
  EXPECT_EQ(hold(59s, true, false), Sizes());
  EXPECT_EQ(hold(1h, true, false), Sizes({0}));
  EXPECT_EQ(hold(kPeriod, false, true), Sizes({8}));
}

}  // namespace
}  // namespace varve::schedule

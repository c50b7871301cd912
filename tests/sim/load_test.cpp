// Guards against load that makes more load. Time is simulated, so every figure is the same on any machine.

#include <gtest/gtest.h>

#include "sim/load/setting.h"

namespace varve::sim::load {
namespace {

Setting SmallWarehouse(double link_mbit) {
  return {.workers = 12,
          .cores = 1,
          .coordinators = 2,
          .link_mbit = link_mbit,
          .memory_mb = 500,
          .disk_mb = 1000,
          .million_rows = 200,
          .files = 100,
          .clients = 24,
          .warm_up_seconds = 12,
          .seconds = 4};
}

Outcome WithoutStealing(Setting setting) {
  setting.stealing = false;
  return Run(setting);
}

TEST(LoadSimulation, DashboardsMoveNoColumnsAndKeepEveryHostEquallyBusy) {
  for (const double link_mbit : {300, 10'000}) {
    const Outcome plain = WithoutStealing(SmallWarehouse(link_mbit));
    const Outcome got = load::Run(SmallWarehouse(link_mbit));
    EXPECT_LT(got.peer_mb + got.store_mb, 0.1);
    EXPECT_LT(got.busiest_cpu, 1.25 * got.mean_cpu);
    EXPECT_LT(got.memory_mb, 1.6 * plain.memory_mb);
    EXPECT_GT(got.queries_per_second, 1.3 * plain.queries_per_second);
  }
}

TEST(LoadSimulation, OverloadMovesNoColumnsEither) {
  Setting setting = SmallWarehouse(300);
  setting.rate = 500;
  setting.warm_up_seconds = 2;
  const Outcome got = load::Run(setting);
  EXPECT_LT(got.peer_mb + got.store_mb, 0.1);
}

TEST(LoadSimulation, ThievesMakeUpForASlowHostInAScanThatMostlyComputes) {
  Setting setting{
      .workers = 16, .million_rows = 1, .files = 10'000, .shape = "hashing", .clients = 1, .warm_up_seconds = 0};
  const Outcome even = load::Run(setting);
  setting.fault = "slow";
  EXPECT_LT(load::Run(setting).median_seconds, 1.3 * even.median_seconds);
}

TEST(LoadSimulation, ARunawayIsTriedOnOneMoreWorkerAtMost) {
  const Setting setting{.workers = 64, .files = 120, .shape = "runaway", .clients = 1, .warm_up_seconds = 0};
  EXPECT_LE(load::Run(setting).workers_asked, 2);
}

TEST(LoadSimulation, AQueryOverThreeFilesUsesThreeOf512Workers) {
  const Setting setting{.workers = 512,
                        .coordinators = 1,
                        .files = 360,
                        .shape = "hourly_revenue",
                        .clients = 1,
                        .warm_up_seconds = 0,
                        .seconds = 3};
  EXPECT_LE(load::Run(setting).workers_asked, 3.1);
}

TEST(LoadSimulation, APausedHostCostsUnderASecondAndNoReadFromTheStore) {
  Setting setting = SmallWarehouse(300);
  setting.disk_mb = 2000;
  setting.standbys = true;
  setting.rate = 80;
  setting.fault = "pause";
  const Outcome got = load::Run(setting);
  EXPECT_LT(got.p99_seconds, 1);
  EXPECT_EQ(got.store_mb, 0);
}

}  // namespace
}  // namespace varve::sim::load

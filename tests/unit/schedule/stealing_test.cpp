#include "schedule/stealing.h"

#include <gtest/gtest.h>

#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

constexpr uint64_t kMegabyte = 1 << 20;
constexpr Route kSlowLink{.bytes_per_second = 37 * kMegabyte};
constexpr Route kFastLink{.bytes_per_second = 1200 * kMegabyte};

// Each unit reads a megabyte.
Pace PaceOf(Duration unit_cpu, Duration setup = 1ms, bool cold = false) {
  pb::FromWorker::Batch batch;
  batch.add_units(0);
  batch.set_cpu_us(unit_cpu.count());
  batch.set_setup_us(setup.count());
  cold ? batch.set_bytes_from_store(kMegabyte) : batch.set_bytes_from_cache(kMegabyte);
  Pace pace;
  pace.Add(batch, kMegabyte);
  return pace;
}

Progress Waiting(uint32_t units, Duration wait) {
  Progress progress;
  progress.set_unstarted_units(units);
  progress.set_wait_us(wait.count());
  progress.set_has_begun(true);
  return progress;
}

TEST(Stealing, ADashboardsColumnsNeverMoveHoweverLongItWaits) {
  EXPECT_EQ(UnitsWorthFetching(Waiting(400, 10s), PaceOf(500us), kFastLink), 0);
  EXPECT_EQ(UnitsWorthTaking(Waiting(400, 10s), PaceOf(500us)), 200);
}

TEST(Stealing, AColdWorkerDoesNotMakeALightShapeLookDear) {
  Pace pace(/*is_light=*/true);
  for (const Duration cpu : {Duration(100us), Duration(50ms)}) {
    pb::FromWorker::Batch batch;
    batch.add_units(0);
    batch.set_cpu_us(cpu.count());
    pace.Add(batch, 0);
  }
  EXPECT_EQ(pace.unit_cpu(), 100us);
}

TEST(Stealing, AThiefFetchesWhatItCanFinishSooner) {
  EXPECT_EQ(UnitsWorthFetching(Waiting(100, 1s), PaceOf(10ms), kFastLink), 50);
  EXPECT_EQ(UnitsWorthFetching(Waiting(100, 1s), PaceOf(10ms), kSlowLink), 27);
  Route booked = kSlowLink;
  booked.booked = 1s;
  EXPECT_EQ(UnitsWorthFetching(Waiting(100, 1s), PaceOf(10ms), booked), 0);
}

TEST(Stealing, NoThiefBuildsJoinsThatTakeLongerThanItsShare) {
  EXPECT_EQ(UnitsWorthFetching(Waiting(40, 400ms), PaceOf(10ms, 150ms), kFastLink), 0);
}

TEST(Stealing, WhatMayBeARunawayStaysWhereItIs) {
  EXPECT_EQ(UnitsWorthTaking(Waiting(40, 1h), Pace()), 0);
  EXPECT_EQ(UnitsWorthFetching(Waiting(40, 1h), Pace(), kFastLink), 0);
}

TEST(Stealing, AColdScanSharesOnlyWhatItHasNotBegunToFetch) {
  const Pace cold = PaceOf(5ms, 1ms, true);
  EXPECT_EQ(UnitsWorthReadingCold(Waiting(kPrefetchUnits + 10, 5s), cold), 10);
  EXPECT_EQ(UnitsWorthFetching(Waiting(100, 5s), cold, kFastLink), 0);
}

TEST(FetchRate, CountsOnlyTheTimeInWhichSomethingIsOnItsWay) {
  FetchRate rate;
  Instant now(1h);
  EXPECT_EQ(rate.BytesPerSecond(now), kAssumedBytesPerSecond);
  for (int burst = 0; burst < 2; ++burst) {
    now += 10s;
    for (int i = 0; i < 2; ++i) rate.Begin(now);
    for (int i = 0; i < 2; ++i) rate.End(kMegabyte, now += 25ms);
  }
  EXPECT_EQ(rate.BytesPerSecond(now), 40 * kMegabyte);
  EXPECT_EQ(rate.BytesPerSecond(now + kRateLifetime), kAssumedBytesPerSecond);
}

}  // namespace
}  // namespace varve::schedule

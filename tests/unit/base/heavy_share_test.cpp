#include "base/heavy_share.h"

#include <gtest/gtest.h>

namespace varve {
namespace {

constexpr double kCores = 4;

class HeavyShareTest : public ::testing::Test {
 protected:
  // The part of the cores that sixteen heavy threads get, while light work takes `load` and waits so long each time.
  double Share(double load, Duration waited, Duration time = 4s) {
    constexpr Duration kStep = 1ms;
    Duration used{};
    for (const Instant end = now + time; now < end; now += kStep) {
      if (now.time_since_epoch() % 10ms == 0s && load > 0) {
        share.NoteLightWork(std::chrono::duration_cast<Duration>(10ms * load), now);
        share.NoteWait(4ms, waited, now);
      }
      if (others_never_wait) share.NoteWait(4ms, 0ms, now);
      for (int core = 0; core < kCores && share.MayGoOn(tickets[next % tickets.size()], now); ++core) {
        tickets[next++ % tickets.size()] = share.NoteHeavyWork(kStep, now);
        used += kStep;
      }
    }
    return used / (time * kCores);
  }

  HeavyShare share{kCores};
  Instant now{1h};
  std::array<Duration, 16> tickets{};
  size_t next = 0;
  bool others_never_wait = false;
};

TEST_F(HeavyShareTest, HasNoLimitUnlessLightWorkWaits) {
  EXPECT_EQ(Share(0, 0ms), 1);
  Share(0.9, 1ms, 400ms);
  EXPECT_EQ(Share(0.9, 1ms), 1);
}

TEST_F(HeavyShareTest, FallsToItsFloorAndComesBack) {
  Share(0.6, 5ms);
  EXPECT_NEAR(Share(0.6, 5ms), HeavyShare::kLeastShare, 0.01);
  Share(0.6, 0ms, 400ms);
  EXPECT_EQ(Share(0.6, 0ms), 1);
}

TEST_F(HeavyShareTest, AFewWaitsAmongManyLightStatementsDoNotIdleTheCores) {
  others_never_wait = true;
  Share(0.6, 5ms, 400ms);
  EXPECT_EQ(Share(0.6, 5ms), 1);
}

TEST_F(HeavyShareTest, LightWorkThatHasEndedHoldsNothingBack) {
  for (int query = 0; query < 100; ++query) share.NoteLightWork(10ms, now += 10ms);
  EXPECT_EQ(Share(0, 0ms, 100ms), 1);
}

TEST_F(HeavyShareTest, ALittleLightWorkDoesNotIdleTheCores) { EXPECT_GT(Share(0.1, 5ms), 0.75); }

}  // namespace
}  // namespace varve

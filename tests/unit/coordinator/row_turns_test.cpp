#include "coordinator/upkeep/row_turns.h"

#include <gtest/gtest.h>

namespace varve::coordinator {
namespace {

constexpr Instant kStart = Instant() + 1h;

TEST(RowTurnsTest, ACrowdGetsAQuarterOfTheThreads) {
  RowTurns turns;
  int taken = 0;
  // Each takes a thread for 2 s, and 8 threads have 800 s in all.
  for (Duration time = 0s; time < 100s; time += 10ms) taken += turns.TryToTake("main", 100e6, 8, kStart + time) ? 1 : 0;
  EXPECT_NEAR(taken, 100, 1);
}

TEST(RowTurnsTest, EachWarehouseHasTurnsOfItsOwn) {
  RowTurns turns;
  EXPECT_TRUE(turns.TryToTake("main", 1e12, 1, kStart));
  EXPECT_FALSE(turns.TryToTake("main", 1e7, 1, kStart + 1s));
  EXPECT_TRUE(turns.TryToTake("other", 1e7, 1, kStart + 1s));
  EXPECT_TRUE(turns.TryToTake("main", 1e7, 1, kStart + RowTurns::kLongestLag));
}

TEST(RowTurnsTest, AStepIsExpectedOnlyWhileTheSummaryMakesProgress) {
  RowTurns turns;
  EXPECT_TRUE(turns.IsExpected(1, 1, 10, kStart));
  const Instant later = kStart + RowTurns::kLongestLag;
  EXPECT_FALSE(turns.IsExpected(1, 1, 10, later));
  EXPECT_TRUE(turns.IsExpected(2, 1, 20, later));
  EXPECT_TRUE(turns.IsExpected(1, 1, 11, later));
}

}  // namespace
}  // namespace varve::coordinator

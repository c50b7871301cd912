#include "schedule/shape_costs.h"

#include <gtest/gtest.h>

namespace varve::schedule {
namespace {

constexpr uint64_t kRows = 800'000'000;
const Shape kTile = ShapeOf("SELECT sum(x) FROM t WHERE store = 12 AND kind = 'it''s'");

TEST(ShapeCostsTest, ACheapShapeCountsLessWhateverItsConstants) {
  ShapeCosts costs;
  EXPECT_EQ(costs.Weigh(kTile, kRows), kRows);
  costs.Note(kTile, kRows, 2500ms);
  EXPECT_EQ(costs.Weigh(ShapeOf("SELECT sum(x) FROM t WHERE store = 345 AND kind = 'other'"), kRows), kRows / 8);
  EXPECT_EQ(costs.Weigh(ShapeOf("SELECT median(x) FROM t WHERE store = 12 AND kind = 'other'"), kRows), kRows);
}

TEST(ShapeCostsTest, OneSlowRunChangesLittleAndManyUndoTheDiscount) {
  ShapeCosts costs;
  costs.Note(kTile, kRows, 1ms);
  EXPECT_EQ(costs.Weigh(kTile, kRows), kRows / 16);
  costs.Note(kTile, kRows, 1h);
  EXPECT_LT(costs.Weigh(kTile, kRows), kRows / 12);
  for (int run = 0; run < 12; ++run) costs.Note(kTile, kRows, 1h);
  EXPECT_EQ(costs.Weigh(kTile, kRows), kRows);
}

}  // namespace
}  // namespace varve::schedule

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
  EXPECT_GT(costs.Weigh(ShapeOf("SELECT median(x) FROM t WHERE store = 12 AND kind = 'other'"), kRows), kRows * 0.9);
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

TEST(ShapeCostsTest, CommentsAreNoPartOfAShape) {
  EXPECT_EQ(ShapeOf("/* Ann's f3a9 */ SELECT a FROM t -- run bc"), ShapeOf("SELECT a FROM t"));
  EXPECT_NE(ShapeOf("SELECT '--', a FROM t"), ShapeOf("SELECT '--', b FROM t"));
}

TEST(ShapeCostsTest, ANewShapeIsJudgedByThoseBeforeIt) {
  ShapeCosts costs;
  EXPECT_FALSE(costs.IsLight(kTile));
  for (Shape shape = 0; shape < 100; ++shape) {
    costs.NoteIfLight(shape, true);
    costs.Note(shape, kRows, 1ms);
    costs.NoteOverdue(shape);
  }
  EXPECT_TRUE(costs.IsLight(kTile));
  EXPECT_LT(costs.Weigh(kTile, kRows), kRows / 12);
  for (const Shape runaway : {100, 101}) costs.NoteOverdue(runaway);
  EXPECT_FALSE(costs.IsLight(kTile));
  EXPECT_TRUE(costs.IsLight(7));
  costs.NoteIfLight(100, false);
  EXPECT_FALSE(costs.IsLight(kTile));
  costs.NoteIfLight(101, true);
  EXPECT_TRUE(costs.IsLight(kTile));
}

TEST(ShapeCostsTest, OnlyALightShapeThatHasRunIsNarrow) {
  ShapeCosts costs;
  costs.NoteIfLight(kTile, true);
  EXPECT_EQ(costs.MostThreads(kTile, 1000), UINT64_MAX);
  costs.NoteCpu(kTile, 20'000'000, 3ms);
  EXPECT_EQ(costs.MostThreads(kTile, 1000), 1);
  EXPECT_EQ(costs.MostThreads(kTile, 2'000'000'000), 13);
  costs.NoteIfLight(kTile, false);
  EXPECT_EQ(costs.MostThreads(kTile, 1000), UINT64_MAX);
}

}  // namespace
}  // namespace varve::schedule

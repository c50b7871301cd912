#include "worker/turn_pool.h"

#include <gtest/gtest.h>

namespace varve::worker {
namespace {

using Outputs = std::vector<std::string>;
using Units = std::vector<uint32_t>;

class TurnPoolTest : public ::testing::Test {
 protected:
  TurnPool::Turn& Begin(Units units, uint32_t group = 0) {
    TurnPool::Turn& turn =
        turns_.emplace_back(TurnPool::Turn{.began = now_, .units = std::move(units), .group = group});
    pool_.Begin(turn);
    return turn;
  }

  Outputs End(TurnPool::Turn& turn, std::string output) {
    batch_.set_output(std::move(output));
    batch_.set_cpu_us(10);
    return pool_.End(turn, batch_, now_);
  }

  Instant now_;
  std::list<TurnPool::Turn> turns_;
  TurnPool pool_;
  schedule::pb::FromWorker::Batch batch_;
};

TEST_F(TurnPoolTest, TheLastTurnCoversEveryUnitOnce) {
  auto& first = Begin({0, 3});
  auto& second = Begin({1});
  auto& third = Begin({2});
  EXPECT_EQ(End(first, "a"), Outputs());
  EXPECT_EQ(End(second, "b"), Outputs());
  EXPECT_EQ(End(third, "c"), Outputs({"a", "b", "c"}));
  EXPECT_TRUE(first.units.empty() && second.units.empty());
  EXPECT_EQ(third.units, Units({2, 1, 0, 3}));
  EXPECT_EQ(batch_.cpu_us(), 30);
}

TEST_F(TurnPoolTest, NothingIsLeftToAnotherGroupOfFilesOrATurnWithoutUnits) {
  auto& first = Begin({0});
  Begin({1}, 1);
  Begin({});
  EXPECT_EQ(End(first, "a"), Outputs());
  EXPECT_EQ(first.units, Units({0}));
  EXPECT_EQ(batch_.output(), "a");
}

TEST_F(TurnPoolTest, OutputIsNotPassedOnForEver) {
  auto& first = Begin({0});
  now_ += 60ms;
  auto& second = Begin({1});
  End(first, "a");
  now_ += 60ms;
  Begin({2});
  EXPECT_EQ(End(second, "b"), Outputs({"a", "b"}));
  EXPECT_EQ(second.units, Units({1, 0}));
}

}  // namespace
}  // namespace varve::worker

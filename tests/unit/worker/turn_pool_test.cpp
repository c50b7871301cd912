#include "worker/turn_pool.h"

#include <gtest/gtest.h>

namespace varve::worker {
namespace {

using Hold = exec::Tally::Hold;
using Units = std::vector<uint32_t>;

struct TextTally : exec::Tally {
  void Add(columns::UnitSource&) override {}
  void Absorb(std::unique_ptr<Tally> other) override { text += other->Finish(false); }
  Hold hold() const override { return held; }
  std::string Finish(bool) override { return text; }

  std::string text;
  Hold held = Hold::kBriefly;
};

class TurnPoolTest : public ::testing::Test {
 protected:
  struct Running {
    TurnPool::Turn turn;
    TurnPool::Work work;
  };

  Running& Begin(const Units& units, const std::string& text, uint32_t group = 0) {
    Running& running = turns_.emplace_back(TurnPool::Turn{.began = now_, .group = group});
    running.work = pool_.Begin(running.turn);
    if (!running.work.tally) running.work.tally = std::make_unique<TextTally>();
    static_cast<TextTally&>(*running.work.tally).text += text;
    static_cast<TextTally&>(*running.work.tally).held = hold_;
    running.turn.units.append_range(units);
    running.work.cpu += 10us;
    return running;
  }

  // Gives what it sends.
  std::string End(Running& running, bool goes_on = false) {
    while (auto other = pool_.End(running.turn, running.work, goes_on, now_))
      running.work.tally->Absorb(std::move(other));
    EXPECT_TRUE(running.work.tally || running.turn.units.empty());
    return running.work.tally ? running.work.tally->Finish(false) : "";
  }

  Instant now_;
  Hold hold_ = Hold::kBriefly;
  std::list<Running> turns_;
  TurnPool pool_;
};

TEST_F(TurnPoolTest, TheLastTurnCoversEveryUnitOnce) {
  auto& first = Begin({0, 3}, "a");
  auto& second = Begin({1}, "b");
  auto& third = Begin({2}, "c");
  EXPECT_EQ(End(first), "");
  EXPECT_EQ(End(second), "");
  EXPECT_EQ(End(third), "cba");
  EXPECT_EQ(third.turn.units, Units({2, 1, 0, 3}));
  EXPECT_EQ(third.work.cpu, 30us);
}

TEST_F(TurnPoolTest, NothingIsLeftToAnotherGroupOfFilesOrATurnWithoutUnits) {
  auto& first = Begin({0}, "a");
  Begin({1}, "b", 1);
  Begin({}, "");
  EXPECT_EQ(End(first), "a");
  EXPECT_EQ(first.turn.units, Units({0}));
}

TEST_F(TurnPoolTest, ALaterTurnGoesOnWithTheSameTally) {
  EXPECT_EQ(End(Begin({0}, "a", 7), true), "");
  auto& later = Begin({1}, "b");
  EXPECT_EQ(End(later), "ab");
  EXPECT_EQ(later.turn.units, Units({0, 1}));
  EXPECT_EQ(later.turn.group, 7);
}

TEST_F(TurnPoolTest, OutputIsNotPassedOnForEver) {
  auto& first = Begin({0}, "a");
  now_ += 600ms;
  auto& second = Begin({1}, "b");
  auto& third = Begin({2}, "c");
  End(first);
  now_ += 600ms;
  EXPECT_EQ(End(second), "ba");
  EXPECT_EQ(second.turn.units, Units({1, 0}));
  EXPECT_EQ(End(third), "c");

  hold_ = Hold::kForWholeScan;
  auto& patient = Begin({3}, "d");
  now_ += 9900ms;
  EXPECT_EQ(End(patient, true), "");
  now_ += 200ms;
  EXPECT_EQ(End(Begin({4}, "e"), true), "de");
}

TEST_F(TurnPoolTest, AFullTallyIsSentAlone) {
  auto& first = Begin({0}, "a");
  hold_ = Hold::kNever;
  auto& full = Begin({1}, "b");
  EXPECT_EQ(End(first), "");
  EXPECT_EQ(End(full, true), "b");
  EXPECT_EQ(End(Begin({}, "")), "a");
}

}  // namespace
}  // namespace varve::worker

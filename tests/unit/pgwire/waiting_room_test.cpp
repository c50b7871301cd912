#include "pgwire/waiting_room.h"

#include <gtest/gtest.h>

#include "schedule/queue_limits.h"

namespace varve::pgwire {
namespace {

using Id = WaitingRoom::Id;
using enum Claim::Kind;

constexpr uint64_t kAda = 1;
constexpr uint64_t kBob = 2;

class WaitingRoomTest : public testing::Test {
 protected:
  // Returns the last.
  Id Add(uint64_t user, int count = 1, Claim::Kind kind = kLightQuery) {
    Id id = 0;
    for (int i = 0; i < count; ++i) id = room_.Add({gate_, user, kind}, now_);
    return id;
  }

  // The request's pass is given back at once.
  std::optional<Id> TakeNext() {
    return room_.TakeNext(now_).transform([](const WaitingRoom::Start& start) { return start.id; });
  }

  void Pass(Duration time) {
    for (const auto& [id, reason] : room_.Shed(now_ += time)) refused_[id] = reason.code();
  }

  // For so long, Ada sends `arriving` queries a second, and `served` are served.
  void Flow(Duration time, int arriving, int served, bool is_excused = false) {
    for (Duration passed{}; passed < time; passed += 10ms) {
      Add(kAda, arriving / 100);
      for (int i = 0; i < served / 100; ++i) {
        if (const auto id = TakeNext()) room_.Leave(*id);
      }
      if (is_excused) gate_->last_excused = now_;
      Pass(10ms);
    }
  }

  WaitingRoom room_;
  std::shared_ptr<Gate> gate_ = std::make_shared<Gate>("main");
  Instant now_{1h};
  std::map<Id, std::string> refused_;
};

TEST_F(WaitingRoomTest, LanesTakeTurns) {
  const Id first = Add(kAda);
  Add(kAda, 3000);
  const Id bobs = Add(kBob);
  const Id write = Add(kAda, 1, kOther);
  EXPECT_EQ(TakeNext(), first);
  EXPECT_EQ(TakeNext(), bobs);
  EXPECT_EQ(TakeNext(), write);
  EXPECT_EQ(TakeNext(), first + 1);
}

TEST_F(WaitingRoomTest, AStandingLineIsCutToWhatStartsInTimeAndRecoversAtOnce) {
  Flow(schedule::kLongestRush - 20ms, 4000, 1000);
  EXPECT_TRUE(refused_.empty());
  Flow(5s, 4000, 1000);
  EXPECT_NEAR(room_.waiting(), 500, 10);
  EXPECT_EQ(gate_->waiting, room_.waiting());
  const Id bobs = Add(kBob, 6);
  const Id write = Add(kAda, 1, kOther);
  const Id newest = Add(kAda);
  Pass(0s);
  EXPECT_EQ(refused_.at(newest), sqlstate::kOverloaded);
  EXPECT_FALSE(refused_.contains(bobs) || refused_.contains(write));

  Flow(100ms, 600, 1000);
  refused_.clear();
  Flow(2s, 600, 1000);
  EXPECT_TRUE(refused_.empty());
  EXPECT_EQ(gate_->waiting, 0U);
}

TEST_F(WaitingRoomTest, ADearQueryIsRefusedLikeItsUsersOthers) {
  Flow(8s, 4000, 1000);
  EXPECT_TRUE(gate_->stands);
  const Id bobs = Add(kBob, 1, kQuery);
  const Id adas = Add(kAda, 1, kQuery);
  Pass(0s);
  EXPECT_TRUE(refused_.contains(adas));
  EXPECT_FALSE(refused_.contains(bobs));
  Flow(2s, 0, 1000);
  EXPECT_FALSE(gate_->stands);
}

TEST_F(WaitingRoomTest, ALineThatSeldomEmptiesStillTakesABurst) {
  Add(kAda, 10);
  Flow(10s, 1000, 1000);
  Flow(900ms, 800, 0);
  Flow(5s, 800, 1000);
  EXPECT_TRUE(refused_.empty());
  EXPECT_EQ(room_.waiting(), 0U);
}

TEST_F(WaitingRoomTest, ALineThatFormedBehindColdCachesMayDrain) {
  Flow(10s, 700, 100, /*is_excused=*/true);
  ASSERT_EQ(room_.waiting(), 6000U);
  Flow(25s, 700, 1000);
  EXPECT_TRUE(refused_.empty());
  EXPECT_EQ(room_.waiting(), 0U);
}

TEST_F(WaitingRoomTest, ALineThatDoesNotDrainOnceTheCachesAreWarmIsCut) {
  Flow(10s, 1000, 100, /*is_excused=*/true);
  Flow(4s, 1000, 1000);
  EXPECT_NEAR(room_.waiting(), 500, 10);
}

TEST_F(WaitingRoomTest, ABusyGateHoldsBackOnlyTheQueriesOfThoseWhoRunTheirShare) {
  Add(kAda, 20);
  for (int i = 0; i < 10; ++i) TakeNext();
  gate_->state = Gate::State::kBusy;
  EXPECT_FALSE(room_.HasNext());
  for (const auto& [user, kind] : {std::pair(kBob, kLightQuery), {kAda, kSeenQuery}, {kAda, kOther}}) {
    const Id id = Add(user, 1, kind);
    EXPECT_EQ(TakeNext(), id);
  }
  const Id elsewhere = room_.Add({std::make_shared<Gate>("other"), kAda, kLightQuery}, now_);
  EXPECT_EQ(TakeNext(), elsewhere);
  EXPECT_FALSE(room_.HasNext());
  gate_->state = Gate::State::kOpen;
  EXPECT_TRUE(room_.HasNext());
}

TEST_F(WaitingRoomTest, ABusyGateHoldsBackACrowdOfModestUsers) {
  Add(kAda, 10);
  while (TakeNext()) continue;
  gate_->state = Gate::State::kBusy;
  for (uint64_t user = 10; user < 1000; ++user) Add(user);
  EXPECT_FALSE(room_.HasNext());
}

TEST_F(WaitingRoomTest, AFullGateRefusesAtOnceThoseWhomItHoldsBack) {
  Add(kAda, 10);
  while (TakeNext()) continue;
  gate_->state = Gate::State::kFull;
  Add(kAda, 5);
  const Id bobs = Add(kBob);
  Pass(0s);
  EXPECT_EQ(refused_.size(), 5U);
  EXPECT_EQ(TakeNext(), bobs);
}

TEST_F(WaitingRoomTest, AWaitEndsAtTheTimeoutOrTheLongestWaitUnlessItIsWithdrawn) {
  gate_->state = Gate::State::kBusy;
  const Id impatient = room_.Add({gate_, kAda, kQuery, 200ms}, now_);
  const Id canceled = room_.Add({gate_, kAda, kQuery, 200ms}, now_);
  const Id patient = Add(kAda);
  const Id write = room_.Add({gate_, kAda, kOther, 2 * schedule::kLongestWait}, now_);
  const Id patient_write = Add(kAda, 1, kOther);
  EXPECT_TRUE(room_.Withdraw(canceled));
  EXPECT_FALSE(room_.Withdraw(canceled));
  Pass(199ms);
  EXPECT_TRUE(refused_.empty());
  Pass(1ms);
  EXPECT_EQ(refused_.at(impatient), sqlstate::kCanceled);
  Pass(schedule::kLongestWait);
  EXPECT_EQ(refused_.at(patient), sqlstate::kOverloaded);
  EXPECT_FALSE(refused_.contains(write));
  Pass(schedule::kLongestWait);
  EXPECT_EQ(refused_.at(write), sqlstate::kCanceled);
  EXPECT_EQ(TakeNext(), patient_write);
  EXPECT_FALSE(room_.Withdraw(patient_write));
  EXPECT_EQ(room_.waiting(), 0U);
}

TEST_F(WaitingRoomTest, OnlySoManyQueriesAreOnTheirWayToTheirWarehouse) {
  Add(kAda, 900);
  Add(kBob, 900);
  std::vector<WaitingRoom::Start> started;
  while (auto start = room_.TakeNext(now_)) started.push_back(*std::move(start));
  EXPECT_EQ(started.size(), schedule::kMostOnTheirWay);
  const Id write = Add(kAda, 1, kOther);
  EXPECT_EQ(TakeNext(), write);
  EXPECT_FALSE(room_.HasNext());
  started.pop_back();
  EXPECT_TRUE(room_.HasNext());
}

TEST_F(WaitingRoomTest, AFloodThatPassedNoLineHoldsBackNobodyWhoRunsNothing) {
  gate_->state = Gate::State::kFull;
  gate_->is_flooded_by_one = true;
  const Id bobs = Add(kBob);
  Pass(0s);
  EXPECT_EQ(TakeNext(), bobs);
}

}  // namespace
}  // namespace varve::pgwire

#include "schedule/scan_queue.h"

#include <gtest/gtest.h>

#include <random>

#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

constexpr LinkId kLink = 1;

class ScanQueueTest : public ::testing::Test, public ScanQueue::Effects {
 protected:
  struct NoAttachment : ScanQueue::Attachment {
    void OnWork(const pb::FileWork&) override {}
    void OnDropped() override {}
    void OnIdle() override { ++times_idle; }
    Duration least_work_of_turn() const override { return least_work; }
    int times_idle = 0;
    Duration least_work{};
  };

  ScanQueueTest() { queue.OpenLink(kLink, now); }

  void Send(LinkId, pb::FromWorker message) override {
    ++messages;
    if (message.has_status()) status = message.status();
    if (message.kind_case() != pb::FromWorker::KIND_NOT_SET) sent.push_back(std::move(message));
  }
  std::shared_ptr<ScanQueue::Attachment> Attach(pb::ToWorker::Assign&) override {
    return std::make_shared<NoAttachment>();
  }

  bool ScansHoldMuchMemory() override { return memory_is_held; }

  // The scan's file has the scan's number as its ID.
  void Assign(uint64_t scan, uint32_t units, bool is_long = false, bool is_light = false, bool needs_room = false,
              bool is_background = false) {
    pb::ToWorker message;
    message.set_scan(scan);
    message.mutable_assign()->set_plan("");
    message.mutable_assign()->set_is_long(is_long);
    message.mutable_assign()->set_is_light(is_light);
    message.mutable_assign()->set_needs_room(needs_room);
    message.mutable_assign()->set_is_background(is_background);
    message.mutable_assign()->set_window_bytes(100);
    pb::FileWork& work = *message.mutable_assign()->add_work();
    work.mutable_file()->set_id(scan);
    for (uint32_t i = 0; i < units; ++i) work.add_row_groups(i);
    queue.Receive(kLink, message, now);
  }

  // Runs one turn at 10 ms a unit, and returns which scan had it.
  uint64_t RunTurn(size_t output_bytes = 0) {
    auto turn = queue.BeginTurn(Lane::kShort, now).value();
    while (queue.NextUnit(turn, now)) now += 10ms;
    pb::FromWorker::Batch batch;
    batch.set_output(std::string(output_bytes, 'x'));
    queue.Finish(turn, batch, now);
    return sent.back().scan();
  }

  std::vector<uint32_t> Steal(uint64_t scan, std::vector<uint32_t> wanted) {
    pb::ToWorker message;
    message.set_scan(scan);
    message.mutable_steal()->mutable_units()->Assign(wanted.begin(), wanted.end());
    message.mutable_steal()->set_most(wanted.size());
    queue.Receive(kLink, message, now);
    return std::ranges::to<std::vector>(sent.back().yielded().units());
  }

  ScanQueue queue{*this};
  Instant now{1h};
  std::vector<pb::FromWorker> sent;
  pb::FromWorker::Status status;
  int messages = 0;
  bool memory_is_held = false;
};

TEST_F(ScanQueueTest, AShortTurnEndsOnceItsOutputIsLarge) {
  Assign(1, 12);
  auto turn = queue.BeginTurn(Lane::kShort, now).value();
  while (queue.NextUnit(turn, now)) turn.output_bytes += kLongOutputBytes / 2;
  EXPECT_EQ(turn.units.size(), 2U);
}

TEST_F(ScanQueueTest, AScanOfSeveralQuickBatchesEndsThoughNewScansKeepComing) {
  Assign(1, 10);
  for (uint64_t newer = 2; newer < 100; ++newer) {
    Assign(newer, 1);
    auto turn = queue.BeginTurn(Lane::kShort, now).value();
    ASSERT_TRUE(queue.NextUnit(turn, now));
    queue.Finish(turn, {}, now += 1ms);
  }
  EXPECT_EQ(std::ranges::count(sent, 1U, &pb::FromWorker::scan), 10);
}

TEST_F(ScanQueueTest, AFurtherTurnBeginsOnlyIfTheWorkLeftRepaysIt) {
  Assign(1, 12);
  auto first = queue.BeginTurn(Lane::kShort, now).value();
  static_cast<NoAttachment&>(*first.attachment).least_work = 4ms;
  ASSERT_TRUE(queue.NextUnit(first, now));
  EXPECT_FALSE(queue.has_runnable(Lane::kShort));
  ASSERT_TRUE(queue.NextUnit(first, now += 1ms));
  EXPECT_TRUE(queue.BeginTurn(Lane::kShort, now));
  EXPECT_FALSE(queue.has_runnable(Lane::kShort));
  // A slow unit need not end first.
  queue.Heartbeat(now += kHeartbeatPeriod);
  EXPECT_TRUE(queue.has_runnable(Lane::kShort));
}

TEST_F(ScanQueueTest, EmptyUnitsAreCoveredWithoutStepsOfTheirOwn) {
  Assign(1, 8);
  auto turn = queue.BeginTurn(Lane::kShort, now).value();
  ASSERT_EQ(queue.TakePrefetches(turn).size(), 8);
  ASSERT_EQ(Steal(1, {4}).size(), 1);
  queue.NoteEmpty(turn, std::to_array<uint8_t>({1, 1, 0, 1, 1, 0, 1, 1}));
  std::vector<uint32_t> scanned;
  while (const auto step = queue.NextUnit(turn, now)) scanned.push_back(step->unit.row_group);
  EXPECT_EQ(scanned, std::vector<uint32_t>({2, 5}));
  EXPECT_EQ(turn.units, std::vector<uint32_t>({0, 1, 2, 3, 5, 6, 7}));
  queue.Finish(turn, {}, now);
  EXPECT_TRUE(queue.idle(Lane::kShort));
}

TEST_F(ScanQueueTest, QuickUnitsComeSeveralToAStepAndBatchesNameOnlyThoseThatWereScanned) {
  constexpr uint32_t kUnits = 20'000;
  std::mt19937 random(1);
  Assign(1, kUnits);
  std::vector<uint32_t> all;
  size_t steps = 0;
  size_t early_ends = 0;
  while (auto turn = queue.BeginTurn(queue.has_runnable(Lane::kShort) ? Lane::kShort : Lane::kLong, now)) {
    std::vector<uint32_t> scanned;
    do {
      std::optional<UnitName> unit = turn->NextReserved(now);
      if (!unit) {
        ++steps;
        unit = queue.NextUnit(*turn, now).transform([](const auto& step) { return step.unit; });
      }
      if (!unit) break;
      scanned.push_back(unit->row_group);
      now += random() % 100 == 0 ? 3ms : 20us;
    } while (random() % 200 != 0);
    early_ends += turn->reserved.empty() ? 0 : 1;
    queue.Finish(*turn, {}, now);
    ASSERT_EQ(std::ranges::to<std::vector>(sent.back().batch().units()), scanned);
    all.append_range(scanned);
  }
  EXPECT_TRUE(std::ranges::equal(all, std::views::iota(0U, kUnits)));
  EXPECT_LT(steps, kUnits / 8);
  EXPECT_GT(early_ends, 10U);
  EXPECT_TRUE(status.idle() && !status.has_long_work());
}

TEST_F(ScanQueueTest, UnitsThatWereLeftOpenGetATurnEvenIfTheRestAreStolen) {
  Assign(1, 2);
  auto first = queue.BeginTurn(Lane::kShort, now).value();
  ASSERT_TRUE(queue.NextUnit(first, now));
  EXPECT_TRUE(queue.GoesOn(first));
  const std::vector<uint32_t> left = std::exchange(first.units, {});
  queue.Finish(first, {}, now);
  ASSERT_EQ(Steal(1, {1}).size(), 1);
  auto last = queue.BeginTurn(Lane::kShort, now).value();
  last.units = left;
  EXPECT_FALSE(queue.NextUnit(last, now) || queue.GoesOn(last));
  queue.Finish(last, {}, now);
  EXPECT_EQ(sent.back().batch().units_size(), 1);
  EXPECT_TRUE(queue.idle(Lane::kShort));
}

TEST_F(ScanQueueTest, ABatchEndsAfterOneSlice) {
  Assign(1, 1000);
  RunTurn();
  EXPECT_EQ(sent.back().batch().units_size(), kLongestSlice / 10ms);
}

TEST_F(ScanQueueTest, ABatchNeverMixesFileGroups) {
  pb::ToWorker message;
  message.mutable_assign()->set_plan("");
  message.mutable_assign()->set_window_bytes(100);
  for (const uint32_t group : {4, 4, 7}) {
    pb::FileWork& work = *message.mutable_assign()->add_work();
    work.set_first_unit(message.assign().work_size());
    work.add_row_groups(0);
    work.set_group(group);
  }
  queue.Receive(kLink, message, now);
  for (const auto& [group, units] : {std::pair(4U, 2), std::pair(7U, 1)}) {
    RunTurn();
    EXPECT_EQ(sent.back().batch().group(), group);
    EXPECT_EQ(sent.back().batch().units_size(), units);
  }
}

TEST_F(ScanQueueTest, ShortScansOvertakeALongOneThatStillFinishes) {
  Assign(1, 80);
  RunTurn();
  Assign(2, 1);
  EXPECT_EQ(RunTurn(), 2U);

  int long_units = kLongestSlice / 10ms;
  for (uint64_t scan = 3; scan < 10'000 && long_units < 80; ++scan) {
    Assign(scan, 1);
    if (RunTurn() == 1) long_units += sent.back().batch().units_size();
  }
  EXPECT_EQ(long_units, 80);
}

TEST_F(ScanQueueTest, ATileWaitsOnlyForWhatIsOwedToAnyNumberOfHeavyScans) {
  for (uint64_t heavy = 1; heavy <= 85; ++heavy) Assign(heavy, 1000, false, true);
  for (uint64_t tile = 100; tile < 110; ++tile) {
    for (int turns = 0; turns < (tile == 100 ? 200 : 10); ++turns) RunTurn();
    Assign(tile, 1, false, true);
    int turns_before = 0;
    while (RunTurn() != tile) ++turns_before;
    EXPECT_LE(turns_before, 2);
  }
}

TEST_F(ScanQueueTest, OvertakenScansShareAQuarterOfASaturatedWorker) {
  for (const uint64_t old : {1, 2}) {
    Assign(old, 1000, false, true);
    RunTurn();
  }
  std::map<uint64_t, int> units;
  uint64_t young = 3;
  Assign(young, 1, false, true);
  for (const Instant end = now + 8s; now < end;) {
    const uint64_t scan = RunTurn();
    units[scan] += sent.back().batch().units_size();
    if (scan == young) Assign(++young, 1, false, true);
  }
  for (const uint64_t old : {1, 2}) EXPECT_NEAR(units[old], 100, 10);
}

TEST_F(ScanQueueTest, LongScansKeepOffTheThreadsForShortOnes) {
  Assign(1, 1000, true);
  EXPECT_FALSE(queue.BeginTurn(Lane::kShort, now));
  EXPECT_TRUE(queue.has_runnable(Lane::kLong));

  Assign(2, 1000);
  const Instant began = now;
  while (queue.has_runnable(Lane::kShort)) RunTurn();
  EXPECT_EQ(now - began, 1s);
}

TEST_F(ScanQueueTest, AnUnknownShapeThatComputesForLongLeavesWithTheTurnsThatWaitForIt) {
  Assign(1, 10);
  auto building = queue.BeginTurn(Lane::kShort, now).value();
  auto waiting = queue.BeginTurn(Lane::kShort, now).value();
  EXPECT_FALSE(queue.IsStuck(waiting, 3s, 1ms));
  EXPECT_TRUE(queue.IsStuck(building, 3s, kLongUnit));
  EXPECT_TRUE(queue.IsStuck(waiting, 3s, 1ms));
  EXPECT_TRUE(building.is_heavy());
  EXPECT_TRUE(queue.idle(Lane::kShort));
}

TEST_F(ScanQueueTest, AmongManyStuckTurnsANewScanGetsOnlyOne) {
  for (uint64_t scan = 1; scan <= kManyStuckTurnsPerThread; ++scan) {
    Assign(scan, 10, false, true);
    auto turn = queue.BeginTurn(Lane::kShort, now).value();
    ASSERT_TRUE(queue.has_runnable(Lane::kShort));
    ASSERT_TRUE(queue.IsStuck(turn, kLongLightUnit, kLongLightUnit));
  }
  Assign(100, 10, false, true);
  ASSERT_TRUE(queue.BeginTurn(Lane::kShort, now));
  EXPECT_FALSE(queue.has_runnable(Lane::kShort));
}

TEST_F(ScanQueueTest, AWaitingScanSaysSoTakesNoSpareThreadAndStaysShort) {
  Assign(1, 10);
  auto cold = queue.BeginTurn(Lane::kShort, now).value();
  queue.SetWaiting(cold, true, now);
  EXPECT_FALSE(queue.has_runnable(Lane::kShort));
  queue.Heartbeat(now += 1min);
  EXPECT_TRUE(status.progress(0).is_cold());
  queue.SetWaiting(cold, false, now);
  queue.Finish(cold, {}, now);
  EXPECT_TRUE(queue.has_runnable(Lane::kShort));
}

TEST_F(ScanQueueTest, ALongScanRestsOnlyOnceItHasComputedForLong) {
  Assign(1, 10, true);
  auto turn = queue.BeginTurn(Lane::kLong, now).value();
  queue.IsStuck(turn, 1s, kLongLightUnit);
  EXPECT_FALSE(turn.may_rest());
  queue.IsStuck(turn, 1s, kRunawayShortUnit);
  EXPECT_TRUE(turn.may_rest());
  EXPECT_TRUE(turn.seems_runaway());
  queue.Finish(turn, {}, now += 1s);
  EXPECT_FALSE(queue.BeginTurn(Lane::kLong, now).value().seems_runaway());
}

TEST_F(ScanQueueTest, BesideLightScansAnUnknownShapeIsTriedOnHalfOfTheThreads) {
  Assign(1, 1, false, true);
  RunTurn();
  Assign(2, 10);
  auto trial = queue.BeginTurn(Lane::kShort, now).value();
  EXPECT_FALSE(queue.has_runnable(Lane::kShort));
  EXPECT_TRUE(queue.IsStuck(trial, kLongUnitOnTrial, kLongUnitOnTrial));
}

TEST_F(ScanQueueTest, ALightShapeKeepsItsPriorityOnAColdWorkerButNotForEver) {
  Assign(1, 1000, false, true);
  for (const Instant end = now + 3s; now < end;) RunTurn();  // It waits for the store.
  auto building = queue.BeginTurn(Lane::kShort, now).value();
  EXPECT_FALSE(queue.IsStuck(building, 3s, kLongUnit));
  EXPECT_TRUE(queue.IsStuck(building, 3s, kLongService / 2));
  EXPECT_EQ(building.lane, Lane::kShort);
  EXPECT_TRUE(queue.IsStuck(building, 3s, kLongService));
  EXPECT_EQ(building.lane, Lane::kLong);
  EXPECT_TRUE(building.is_heavy());
}

TEST_F(ScanQueueTest, HurriedUpkeepKeepsItsPriority) {
  Assign(1, 1000, false, /*is_light=*/true, false, /*is_background=*/true);
  for (const Instant end = now + kLongHold + 1s; now < end;) RunTurn();
  auto turn = queue.BeginTurn(Lane::kShort, now).value();
  queue.IsStuck(turn, 3s, 2 * kLongService);
  EXPECT_EQ(turn.lane, Lane::kShort);
}

TEST_F(ScanQueueTest, QueriesSoonBecomeLongOnlyWhileUpkeepGoesFirst) {
  pb::ToWorker upkeep;
  upkeep.set_scan(1);
  upkeep.mutable_assign()->set_plan("");
  upkeep.mutable_assign()->set_is_background(true);
  upkeep.mutable_assign()->set_goes_first(true);
  queue.Receive(kLink, upkeep, now);
  Assign(2, 1000, false, /*is_light=*/true);
  const Instant began = now;
  RunTurn();
  EXPECT_EQ(now - began, kServiceBesideUpkeep);
  EXPECT_TRUE(queue.has_runnable(Lane::kLong));
  EXPECT_FALSE(queue.has_runnable(Lane::kShort));

  upkeep.mutable_stop();
  queue.Receive(kLink, upkeep, now);
  Assign(3, 1000, false, /*is_light=*/true);
  RunTurn();
  EXPECT_TRUE(queue.has_runnable(Lane::kShort));
}

TEST_F(ScanQueueTest, ScansThatRanOutOfMemoryStartOneAtATimeWhenThereIsRoomOrTheyHaveWaitedLong) {
  const auto starts_after = [&](Duration time) {
    queue.Heartbeat(now += time);
    auto turn = queue.BeginTurn(Lane::kLong, now);
    return turn && queue.NextUnit(*turn, now);
  };
  for (const uint64_t scan : {1, 2}) Assign(scan, 1, false, false, true);
  EXPECT_TRUE(starts_after(kHeartbeatPeriod));
  EXPECT_FALSE(queue.has_runnable(Lane::kLong) || queue.has_runnable(Lane::kShort));
  memory_is_held = true;
  EXPECT_FALSE(starts_after(kPatienceForRoom / 2));
  EXPECT_TRUE(starts_after(kPatienceForRoom / 2));
}

TEST_F(ScanQueueTest, AScanThatStaysPausedIsToldToFreeItsTables) {
  Assign(1, 1000);
  auto turn = queue.BeginTurn(Lane::kShort, now).value();
  const int& times_idle = static_cast<NoAttachment&>(*turn.attachment).times_idle;
  queue.NextUnit(turn, now);
  for (int i = 0; i < 100; ++i) queue.Heartbeat(now);
  EXPECT_EQ(times_idle, 0);
  pb::FromWorker::Batch batch;
  batch.set_output(std::string(100, 'x'));
  queue.Finish(turn, batch, now);
  for (int i = 0; i < 100; ++i) queue.Heartbeat(now);
  EXPECT_EQ(times_idle, 1);
}

TEST_F(ScanQueueTest, AThiefGetsOnlyUnstartedUnitsAndAtMostHalf) {
  Assign(1, 5);
  auto turn = queue.BeginTurn(Lane::kShort, now).value();
  queue.NextUnit(turn, now);
  EXPECT_EQ(Steal(1, {0, 4, 3, 2, 1}), (std::vector<uint32_t>{4, 3}));
}

TEST_F(ScanQueueTest, BuildingJoinsIsNoBacklog) {
  Assign(1, 5);
  auto turn = queue.BeginTurn(Lane::kShort, now).value();
  queue.Heartbeat(now += 1s);
  EXPECT_EQ(status.progress(0).wait_us(), 0);
  queue.NextUnit(turn, now);
  queue.Heartbeat(now += 1ms);
  EXPECT_EQ(status.progress(0).wait_us(), 4'000);
}

TEST_F(ScanQueueTest, AShortScanCostsOneMessage) {
  messages = 0;
  Assign(1, 2);
  RunTurn();
  EXPECT_EQ(messages, 1);
  EXPECT_TRUE(status.idle());
}

TEST_F(ScanQueueTest, AScanWithoutCreditWaitsAndBlocksNoOther) {
  Assign(1, 1000);
  RunTurn(100);
  EXPECT_TRUE(queue.idle(Lane::kShort));
  Assign(2, 1);
  EXPECT_EQ(RunTurn(), 2U);
  pb::ToWorker credit;
  credit.set_scan(1);
  credit.set_credit_bytes(50);
  queue.Receive(kLink, credit, now);
  EXPECT_EQ(RunTurn(), 1U);
}

TEST_F(ScanQueueTest, DrainingGivesBackAllButTheBatchInHand) {
  Assign(1, 3);
  auto turn = queue.BeginTurn(Lane::kShort, now).value();
  queue.NextUnit(turn, now);
  queue.Drain(now);
  EXPECT_EQ(sent.back().yielded().units_size(), 2);
  EXPECT_FALSE(queue.NextUnit(turn, now));
  queue.Finish(turn, {}, now);
  EXPECT_EQ(sent.back().batch().units_size(), 1);
}

}  // namespace
}  // namespace varve::schedule

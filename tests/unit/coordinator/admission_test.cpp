#include <gtest/gtest.h>

#include <set>

#include "coordinator/services/overload_pause.h"
#include "coordinator/system/query_log.h"
#include "coordinator/system/signals.h"
#include "schedule/admission_queue.h"
#include "support/error_code.h"

namespace varve::coordinator {
namespace {

using Id = schedule::AdmissionQueue::Id;

constexpr uint64_t kThreads = 16;
constexpr schedule::ScanSize kTiny{1000, 1};
constexpr schedule::ScanSize kTile{10'000'000, 100};
constexpr schedule::ScanSize kLargeTile{100'000'000, 1000};
constexpr schedule::ScanSize kHuge{1'000'000'000, 10'000};

class AdmissionQueueTest : public ::testing::Test {
 protected:
  AdmissionQueueTest() { queue.SetCapacity({.threads = kThreads}); }

  // Returns the last.
  Id Arrive(schedule::ScanSize size, int count = 1) {
    for (int i = 0; i < count; ++i) queue.Arrive(++last_id, size, now);
    Pass(0s);
    return last_id;
  }

  void Pass(Duration time) {
    queue.Tick(now += time);
    for (const auto [id, admitted, waited_for_workers] : queue.TakeVerdicts()) {
      EXPECT_TRUE(decided.insert(id).second);
      admitted ? running.push_back(id) : refused.push_back(id);
    }
  }

  void FinishOldest() {
    queue.Leave(running.front(), now);
    running.pop_front();
    Pass(0s);
  }

  schedule::AdmissionQueue queue;
  Instant now{1h};
  Id last_id = 0;
  std::deque<Id> running;
  std::vector<Id> refused;
  std::set<Id> decided;
};

TEST_F(AdmissionQueueTest, HalfAgainAsManyWorkersRunHalfAgainAsManyStatements) {
  queue.SetCapacity({.threads = 128, .workers = 64});
  Arrive(kLargeTile, 200);
  const size_t before = running.size();
  queue.SetCapacity({.threads = 192, .workers = 96});
  Pass(0s);
  EXPECT_EQ(running.size(), before * 3 / 2);
}

TEST_F(AdmissionQueueTest, RunsFewWideStatementsOrManyNarrowOnes) {
  Arrive(kTile, 20);
  EXPECT_EQ(running.size(), 16U);
  while (!running.empty()) FinishOldest();
  Arrive(kTiny, 300);
  EXPECT_EQ(running.size(), 256U);
  EXPECT_TRUE(refused.empty());
}

TEST_F(AdmissionQueueTest, ALightStatementIsNoWiderThanItsFilesOwners) {
  queue.SetCapacity({.threads = kThreads, .workers = 8});
  Arrive({.rows = 1'000'000, .units = 32, .is_light = true, .files = 2}, 100);
  for (int i = 0; i < 3; ++i) Pass(schedule::kLightYouth);
  EXPECT_EQ(running.size(), 16U * 8 / 2);
}

TEST_F(AdmissionQueueTest, OnlyAsManyLightStatementsRunAsEndSoon) {
  const auto running_at = [&](int a_second) {
    for (int i = 0; i < 4 * a_second; ++i) {
      Pass(Duration(1s) / a_second);
      if (!running.empty()) FinishOldest();
      const auto waiting = static_cast<int>(last_id - decided.size());
      Arrive({.rows = 1000, .units = 1, .is_light = true}, 10 - waiting);
    }
    return running.size();
  };
  EXPECT_EQ(running_at(500), schedule::kLightPerThread * kThreads);
  EXPECT_NEAR(running_at(2000), 2000 * schedule::kLightLatency / 1s, 2);
}

TEST_F(AdmissionQueueTest, WantsOnlyAShortQueueAndSaysWhenItWouldRefuse) {
  using enum schedule::AdmissionQueue::Appetite;
  Arrive(kTile, 16 + schedule::kEnoughWaiting - 1);
  EXPECT_EQ(queue.AppetiteAt(now), kWantsMore);
  Arrive(kTile);
  EXPECT_EQ(queue.AppetiteAt(now), kHasEnough);
  EXPECT_EQ(queue.demand(/*outside=*/100), queue.demand() + 100);
  Pass(schedule::kLongestRush);
  EXPECT_EQ(queue.AppetiteAt(now), kRefuses);
}

TEST_F(AdmissionQueueTest, LongQueriesMakeWayForAQueueOfShortOnesButOneGoesOn) {
  Arrive(kTile, 30);
  Pass(schedule::kStandingWait);
  Arrive(kHuge, 4);
  EXPECT_EQ(running.size(), 16U + 1);
  EXPECT_TRUE(refused.empty());
  while (decided.size() < 31) FinishOldest();
  EXPECT_EQ(decided.size(), 34U);
}

TEST_F(AdmissionQueueTest, SmallStatementsOvertakeForALimitedTime) {
  Arrive(kTile, 16);
  const Id large = Arrive(kLargeTile);
  const Instant arrived = now;
  while (!decided.contains(large)) {
    Pass(10ms);
    Arrive(kTile);
    FinishOldest();
  }
  EXPECT_EQ(running.back(), large);
  EXPECT_GT(now - arrived, 500ms);
  EXPECT_LE(now - arrived, schedule::kLongestOvertaking);
}

TEST_F(AdmissionQueueTest, TakesABurstButCutsAStandingQueue) {
  Arrive(kTile, 200);
  for (int i = 0; i < 200; ++i) {
    Pass(10ms);
    FinishOldest();
  }
  EXPECT_TRUE(refused.empty());

  // Five arrive for each that ends, at 100 a second.
  for (int i = 0; i < 1000; ++i) {
    Pass(10ms);
    Arrive(kTile, 5);
    FinishOldest();
  }
  EXPECT_NEAR(last_id - decided.size(), 50, 2);
  const Id late = Arrive(kTile, 5);
  EXPECT_EQ(refused.back(), late);
  EXPECT_FALSE(queue.Approach(++last_id, 0, now));
  FinishOldest();
  EXPECT_TRUE(queue.Approach(++last_id, 0, now));
  EXPECT_FALSE(queue.Approach(++last_id, 0, now));
}

TEST_F(AdmissionQueueTest, WritesGetThroughFullQueues) {
  for (schedule::ScanSize size : {kTile, kHuge}) {
    Arrive(size, 200);
    for (int second = 0; second < 4; ++second) Pass(1s);
    ASSERT_FALSE(std::exchange(refused, {}).empty());
    running.clear();
    size.is_write = true;
    const Id last = Arrive(size, 30);
    EXPECT_EQ(running.size(), 4U);
    while (!running.empty()) FinishOldest();
    EXPECT_TRUE(decided.contains(last));
    EXPECT_TRUE(refused.empty());
  }
}

TEST_F(AdmissionQueueTest, AStreamOfLongWritesLeavesLongQueriesTheirPlaces) {
  schedule::ScanSize write = kHuge;
  write.is_write = true;
  Arrive(write, 12);
  const Id last_query = Arrive(kHuge, 4);
  for (int i = 0; i < 30; ++i) {
    FinishOldest();
    Arrive(write);
  }
  EXPECT_TRUE(decided.contains(last_query));
  EXPECT_TRUE(refused.empty());
}

TEST_F(AdmissionQueueTest, AFloodOfWritesShutsNoOtherUserOut) {
  constexpr schedule::AdmissionQueue::User kOther = 1;
  for (schedule::ScanSize write : {kTile, kHuge}) {
    write.is_write = true;
    Arrive(write, 700);
    EXPECT_TRUE(queue.Approach(++last_id, kOther, now, /*is_light=*/true));
    queue.Arrive(++last_id, write, now, kOther);
    Pass(0s);
    EXPECT_FALSE(std::ranges::contains(refused, last_id));
  }
}

TEST_F(AdmissionQueueTest, AUserWhoFloodsItIsRefusedInPlaceOfOthers) {
  for (int i = 0; i < 500; ++i) {
    Pass(10ms);
    Arrive(kTile, 5);
    FinishOldest();
  }
  Arrive(kTile, 5);
  ASSERT_FALSE(queue.Approach(++last_id, 0, now));
  const Id modest = ++last_id;
  ASSERT_TRUE(queue.Approach(modest, 7, now));
  queue.Arrive(modest, kTile, now, 7);
  FinishOldest();
  EXPECT_EQ(running.back(), modest);
}

TEST_F(AdmissionQueueTest, AFloodOfLongQueriesGivesWayToAnotherUsers) {
  const Id newest_of_flood = Arrive(kHuge, 4 + schedule::kMostLongWaiting);
  const Id modest = ++last_id;
  queue.Arrive(modest, kHuge, now, 7);
  FinishOldest();
  EXPECT_EQ(refused, std::vector{newest_of_flood});
  EXPECT_EQ(running.back(), modest);
}

TEST_F(AdmissionQueueTest, TheNextWriteIsOfTheUserWithTheFewestRunning) {
  schedule::ScanSize write = kHuge;
  write.is_write = true;
  Arrive(write, 30);
  const Id modest = ++last_id;
  queue.Arrive(modest, write, now, 7);
  ASSERT_EQ(running.size(), 5U);  // The fifth has a late place, which is not passed on.
  FinishOldest();
  FinishOldest();
  EXPECT_EQ(running.back(), modest);
}

TEST_F(AdmissionQueueTest, AUsersRunningStatementsShutNoOtherUserOut) {
  queue.SetCapacity({.threads = 64});
  schedule::ScanSize write = kTiny;
  write.is_write = true;
  for (const schedule::ScanSize flood : {write, kTiny}) {
    Arrive(flood, 600);
    Arrive(write, 600);
    EXPECT_FALSE(queue.Approach(++last_id, 0, now));
    const size_t before = running.size();
    ASSERT_TRUE(queue.Approach(++last_id, 7, now));
    queue.Arrive(last_id, kTiny, now, 7);
    queue.Arrive(++last_id, kTiny, now, 7);
    queue.Arrive(++last_id, write, now, 7);
    Pass(0s);
    EXPECT_EQ(running.size(), before + 3);
    while (!running.empty()) FinishOldest();
  }
}

TEST_F(AdmissionQueueTest, AQueryMayWaitWhileAnotherUsersWritesHaveAllPlaces) {
  schedule::ScanSize write = kTiny;
  write.is_write = true;
  Arrive(write, 600);
  const Id modest = ++last_id;
  ASSERT_TRUE(queue.Approach(modest, 7, now));
  queue.Arrive(modest, kTiny, now, 7);
  FinishOldest();
  EXPECT_EQ(running.back(), modest);
}

TEST_F(AdmissionQueueTest, OneUsersRunawaysThatSeemedLightLeaveOthersTheirPlaces) {
  for (int wave = 0; wave < 5; ++wave) {
    Arrive({.rows = kTile.rows, .units = kTile.units, .is_light = true, .is_write = true}, 16);
    Pass(schedule::kLongHold);
  }
  ASSERT_EQ(running.size(), 80U);
  queue.Arrive(++last_id, kTile, now, 7);
  Pass(0s);
  EXPECT_EQ(running.back(), last_id);
}

class OvertakingTest : public AdmissionQueueTest {
 protected:
  static constexpr int kOthers = 8;

  // Each other user always has one statement like `awaited`, and the user who awaits one always has two like `own`.
  // Returns how many of the others' end before it starts, or gives up.
  int OthersServedBefore(schedule::ScanSize awaited, schedule::ScanSize own) {
    std::map<Id, schedule::AdmissionQueue::User> senders;
    const auto send = [&](schedule::AdmissionQueue::User user) {
      senders[++last_id] = user;
      queue.Arrive(last_id, user == 0 ? own : awaited, now, user);
      Pass(1ms);
    };
    send(0);
    for (int user = 0; user <= kOthers; ++user) send(user);
    const Id id = Arrive(awaited);
    int served = 0;
    while (!std::ranges::contains(running, id) && served < 100 * kOthers) {
      const auto user = senders.at(running.front());
      served += user == 0 ? 0 : 1;
      FinishOldest();
      send(user);
    }
    return served;
  }

  static schedule::ScanSize AsWrite(schedule::ScanSize size) {
    size.is_write = true;
    return size;
  }
};

TEST_F(OvertakingTest, AUsersLongQueriesDoNotStarveHerNextOne) { EXPECT_LE(OthersServedBefore(kHuge, kHuge), kOthers); }

TEST_F(OvertakingTest, AUsersWritesDoNotStarveHerLongQuery) {
  EXPECT_LE(OthersServedBefore(kHuge, AsWrite(kHuge)), kOthers);
}

TEST_F(OvertakingTest, AUsersShortWritesDoNotStarveHerLongOne) {
  EXPECT_LE(OthersServedBefore(AsWrite(kHuge), AsWrite(kTiny)), kOthers);
}

TEST_F(AdmissionQueueTest, ACoordinatorThatCannotPlanFastEnoughRefusesThoughWorkersAreIdle) {
  std::deque<Id> planning;
  for (int i = 0; i < 1000; ++i) {
    Pass(10ms);
    for (int n = 0; n < 2; ++n) {
      if (queue.Approach(++last_id, 0, now)) planning.push_back(last_id);
    }
    queue.Leave(planning.front(), now);
    planning.pop_front();
  }
  EXPECT_LT(planning.size(), 60U);
}

TEST_F(AdmissionQueueTest, ATileIsShortEvenOnOneThread) {
  queue.SetCapacity({.threads = 1});
  EXPECT_FALSE(queue.IsLong(kTile));
  EXPECT_TRUE(queue.IsLong(kLargeTile));
}

TEST_F(AdmissionQueueTest, LongStatementsHaveTheirOwnLaneAndBlockNobodyForGood) {
  Arrive(kHuge, 100);
  EXPECT_EQ(running.size(), 4U);
  EXPECT_EQ(refused.size(), 100 - 4 - schedule::kMostLongWaiting);
  Arrive(kTile, 16);
  EXPECT_EQ(running.size(), 20U);
  Pass(schedule::kLongPatience);
  EXPECT_EQ(running.back(), 5U);
  for (int i = 0; i < 100; ++i) Pass(schedule::kLongPatience);
  EXPECT_EQ(running.size(), 16U + 16U);
}

TEST_F(AdmissionQueueTest, TheLongLaneGrowsWithTheWarehouseAndTakesSmallerStatementsFirst) {
  queue.SetCapacity({.threads = 2 * kThreads});
  Arrive(kHuge, 20);
  EXPECT_EQ(running.size(), 8U);
  const Id smaller = Arrive({kHuge.rows / 2, kHuge.units});
  ASSERT_FALSE(decided.contains(smaller));
  FinishOldest();
  EXPECT_EQ(running.back(), smaller);
}

TEST_F(AdmissionQueueTest, StatementsThatOnlySeemedShortMakeRoomUpToALimit) {
  Arrive(kTile, 60);
  for (int i = 0; i < 10; ++i) Pass(1s);
  EXPECT_EQ(running.size(), 48U);
  EXPECT_TRUE(refused.empty());
  Pass(schedule::kLongestWait);
  EXPECT_EQ(refused.size(), 12U);
}

TEST_F(AdmissionQueueTest, RunawaysTakeNoPlaceFromLightShapesAndFewFromOtherUsers) {
  const auto starts = [&](schedule::AdmissionQueue::User user, bool is_light) {
    if (!queue.Approach(++last_id, user, now, is_light)) return false;
    queue.Arrive(last_id, {kTile.rows, kTile.units, is_light}, now, user);
    Pass(0s);
    return running.back() == last_id;
  };
  Arrive(kTile, 100);
  for (int second = 0; second < 5; ++second) Pass(1s);
  ASSERT_EQ(running.size(), 48U);
  EXPECT_FALSE(starts(0, false));
  for (int user = 1; user <= 16; ++user) EXPECT_TRUE(starts(user, false));
  Pass(1s);
  EXPECT_FALSE(starts(17, false));
  for (int tile = 0; tile < 16; ++tile) EXPECT_TRUE(starts(0, true));
  Pass(1s);
  EXPECT_FALSE(starts(0, true));  // Light statements that are slow mean overload.
}

TEST_F(AdmissionQueueTest, AStatementBackFromItsClientTakesNobodysPlace) {
  Arrive(kTile, 17);
  FinishOldest();
  queue.Continue(1, kTile, now);
  EXPECT_EQ(queue.demand(), 17);
  Arrive(kTile);
  FinishOldest();
  EXPECT_EQ(running.back(), 18U);
}

TEST(FairShareTest, GivesWhatOthersLeaveAndAtLeastAnEqualPart) {
  EXPECT_EQ(schedule::FairShare({}), 1);
  EXPECT_EQ(schedule::FairShare({0, 0, 0}), 1);
  EXPECT_EQ(schedule::FairShare({4}), 0.75);
  EXPECT_EQ(schedule::FairShare({100, 100, 100}), 0.25);
  EXPECT_EQ(schedule::FairShare({100, 0}), 0.5);
}

TEST_F(AdmissionQueueTest, LightStatementsThatNeverEndComeToCountAsRunaways) {
  schedule::ScanSize light = kTile;
  light.is_light = true;
  Arrive(light, 49);
  for (int i = 0; i < 4; ++i) Pass(schedule::kOverdueAfter);
  EXPECT_EQ(running.size(), 48U);
  Pass(schedule::kLongHold);
  EXPECT_EQ(running.size(), 49U);
}

TEST_F(AdmissionQueueTest, ColdStatementsLeaveTheirPlacesToOthersWhileTheyWait) {
  Arrive(kTile, 20);
  for (const Id id : {1, 2, 3}) queue.NoteCold(id, now);
  Pass(0s);
  EXPECT_EQ(running.size(), 19U);
  Pass(schedule::kColdFor);
  FinishOldest();
  EXPECT_EQ(running.size(), 18U);
}

TEST_F(AdmissionQueueTest, AQueueBehindColdStatementsIsCutOnlyOnceTheWarehouseIsNoLongerNew) {
  const auto refusals_in = [&](schedule::Phase phase) {
    queue.SetCapacity({.threads = kThreads, .phase = phase});
    for (int second = 0; second < 5; ++second) {
      queue.NoteCold(1, now);
      Pass(1s);
    }
    return refused.size();
  };
  Arrive(kTile, 300);
  EXPECT_EQ(refusals_in(schedule::Phase::kNew), 0U);
  EXPECT_GT(refusals_in(schedule::Phase::kSettled), 100U);
}

TEST_F(AdmissionQueueTest, AQueueIsNotCutWhileAWorkerFillsItsCache) {
  queue.SetCapacity({.threads = kThreads, .phase = schedule::Phase::kFilling});
  Arrive(kTile, 300);
  for (int second = 0; second < 40; ++second) Pass(1s);
  EXPECT_EQ(refused.size(), 0U);
  queue.SetCapacity({.threads = kThreads});
  Pass(schedule::kLongestRush);
  EXPECT_GT(refused.size(), 100U);
}

class QueryLogTest : public ::testing::Test {
 protected:
  std::shared_ptr<QueryRun> WithUnread(uint64_t bytes) {
    auto run = log.Begin("ada", 1, "main", "");
    run->SetCounters(1, {.output_bytes = bytes});
    return run;
  }

  static std::string CancelCode(const QueryRun& run) {
    return testing::CodeOf([&] { run.cancel()->ThrowIfCanceled(); });
  }

  Admission admission;
  QueryLog log{admission, {.threads_before_reserve = 1, .unread_bytes = 1000 << 20}};
};

TEST_F(QueryLogTest, EndsTheLargestUnreadResultAndNoneThatIsBeingRead) {
  const uint64_t roomy = log.ScanBufferBytes();
  const auto small = WithUnread(300 << 20);
  const auto large = WithUnread(600 << 20);
  const auto being_read = WithUnread(900 << 20);
  being_read->BeginWork(std::nullopt);
  log.Sweep();
  EXPECT_FALSE(large->cancel()->canceled());
  EXPECT_LT(log.ScanBufferBytes(), roomy / 5);

  const auto another = WithUnread(200 << 20);
  log.Sweep();
  EXPECT_EQ(CancelCode(*large), sqlstate::kOutOfMemory);
  for (const auto& run : {small, being_read, another}) EXPECT_FALSE(run->cancel()->canceled());
}

TEST_F(QueryLogTest, AShapeIsLightWhileItsLastRunWas) {
  const auto was_light = [&](std::string_view sql, Duration cpu, std::string_view code = {}) {
    const auto run = log.Begin("ada", 1, "main", sql);
    run->Admit(kTiny);
    run->NoteWorkersCpu(cpu);
    run->End(code);
    return run->IsLight();
  };
  EXPECT_FALSE(was_light("FROM t WHERE a IN (1)", 5ms));
  EXPECT_TRUE(was_light("FROM t WHERE a IN (2, 3)", 5ms, sqlstate::kOverloaded));
  EXPECT_FALSE(was_light("FROM t WHERE b IN (1)", 5ms));
  EXPECT_TRUE(was_light("FROM t WHERE a IN (4)", 5s));
  EXPECT_FALSE(was_light("FROM t WHERE a IN (5)", 5ms));
  EXPECT_TRUE(was_light("FROM t WHERE a IN (6)", 0ms, sqlstate::kCanceled));
  EXPECT_TRUE(was_light("FROM t WHERE a IN (7)", 0ms, sqlstate::kOutOfMemory));
  EXPECT_FALSE(was_light("FROM t WHERE a IN (8)", 5ms));
}

TEST_F(QueryLogTest, ACheapShapeTakesOneThreadsPlaceHoweverManyRowGroupsItHas) {
  admission.SetSupply({{"main", {.threads = kThreads, .workers = 1}}});
  const auto demand_of_one = [&] {
    const auto run = log.Begin("ada", 1, "main", "FROM t");
    run->Admit(kTile);
    const double demand = admission.TakeUse().at("main").demand;
    run->End();
    return demand;
  };
  EXPECT_EQ(demand_of_one(), 1);
  EXPECT_EQ(demand_of_one(), 1.0 / kThreads);
}

TEST_F(QueryLogTest, AKnownShapeIsClaimedAsAQueryAndItsGateFollowsTheQueue) {
  using enum pgwire::Claim::Kind;
  const auto claim = [&](std::string_view sql, bool may_be_kept) { return log.ClaimFor(sql, "main", 0, may_be_kept); };
  const auto gate = claim("", true).gate;
  log.NoteMayBeKept("FROM t WHERE a = 1");
  std::vector<std::shared_ptr<QueryRun>> runs;
  while (testing::CodeOf([&] { runs.emplace_back(log.Begin("ada", 1, "main", "FROM t WHERE a = 2"))->Approach(); }) !=
         sqlstate::kOverloaded) {
    ASSERT_LE(runs.size(), schedule::kMostStatements);
  }
  EXPECT_EQ(gate->state, pgwire::Gate::State::kBusy);
  EXPECT_EQ(claim("FROM t WHERE a = 3;", true).kind, kQuery);
  EXPECT_EQ(claim("FROM t WHERE a = 1", false).kind, kQuery);
  EXPECT_EQ(claim(" FROM t WHERE a = 1;", true).kind, kSeenQuery);
  EXPECT_EQ(claim("FROM sys.queries", true).kind, kOther);
  for (const auto& run : runs) run->End();
  EXPECT_EQ(gate->state, pgwire::Gate::State::kOpen);
}

TEST_F(QueryLogTest, AWriteThatBeginsLikeALongQueryIsNotTakenForOne) {
  for (const size_t bytes : {5000, 70'000}) {
    const std::string start = fmt::format("WITH a AS (FROM {}) ", std::string(bytes, 't'));
    const auto run = log.Begin("ada", 1, "main", start + "FROM a");
    run->Approach();
    run->End();
    const auto kind_of = [&](const char* end) { return log.ClaimFor(start + end, "main", 0, false).kind; };
    EXPECT_EQ(kind_of("INSERT INTO b FROM a"), pgwire::Claim::Kind::kOther);
    EXPECT_EQ(kind_of("FROM a") == pgwire::Claim::Kind::kOther, bytes > 5000);
  }
}

TEST_F(QueryLogTest, UpkeepPausesWhileQueriesWaitButNotForEver) {
  const auto gate = admission.GateOf("main");
  EXPECT_FALSE(log.PausesUpkeep("main", 1s));
  gate->waiting = schedule::kEnoughWaiting;
  EXPECT_TRUE(log.PausesUpkeep("main", 1s));
  EXPECT_FALSE(log.PausesUpkeep("main", Admission::kLongestPauseOfUpkeep));
  EXPECT_FALSE(log.PausesUpkeep("other", 1s));
}

TEST_F(QueryLogTest, EachTablesUpkeepGetsThroughAnOverloadNowAndThen) {
  constexpr Duration kPause = Admission::kLongestPauseOfUpkeep;
  const auto gate = admission.GateOf(catalog::kDefaultWarehouse);
  const Instant start = Now();
  OverloadPause pause;
  EXPECT_TRUE(pause.MayBegin(log, 1, start));
  gate->state = pgwire::Gate::State::kBusy;
  EXPECT_FALSE(pause.MayBegin(log, 1, start));
  EXPECT_FALSE(pause.MayBegin(log, 2, start + kPause / 2));
  EXPECT_TRUE(pause.MayBegin(log, 1, start + kPause));
  EXPECT_FALSE(pause.MayBegin(log, 1, start + kPause));
  EXPECT_FALSE(pause.MayBegin(log, 2, start + kPause));

  // What a table has waited in one overload does not count in the next.
  gate->state = pgwire::Gate::State::kOpen;
  EXPECT_TRUE(pause.MayBegin(log, 1, start + kPause));
  gate->state = pgwire::Gate::State::kFull;
  EXPECT_FALSE(pause.MayBegin(log, 2, start + 2 * kPause));
  EXPECT_TRUE(pause.MayBegin(log, 2, start + 3 * kPause));
}

TEST_F(QueryLogTest, TheReserveOfThreadsIsForShortWork) {
  const auto ordinary = WithUnread(0);
  const auto in_reserve = WithUnread(0);
  ordinary->BeginWork(std::nullopt);
  in_reserve->BeginWork(std::nullopt);
  std::this_thread::sleep_for(QueryLog::kLongestInReserve);
  log.Sweep();
  EXPECT_FALSE(ordinary->cancel()->canceled());
  EXPECT_EQ(CancelCode(*in_reserve), sqlstate::kOverloaded);
}

TEST(PidPrefixTest, IsUsableOnceTheRosterShowsNoOtherHolder) {
  placement::Roster roster;
  EXPECT_FALSE(IsSoleHolder("a", 7, roster));
  for (const char* name : {"a", "b"}) {
    roster.members.emplace_back().set_name(name);
    roster.members.back().set_pid_prefix(7);
    EXPECT_EQ(IsSoleHolder("a", 7, roster), roster.members.size() == 1);
    EXPECT_FALSE(IsSoleHolder("b", 7, roster));
  }
}

TEST(PidPrefixTest, TheYoungerOfTwoCoordinatorsGivesWay) {
  placement::Roster roster{.members = std::vector<placement::pb::Member>(2)};
  for (const int i : {0, 1}) {
    roster.members[i].set_incarnation(i);
    roster.members[i].set_pid_prefix(7);
  }
  EXPECT_EQ(ChoosePidPrefix(roster.members[0], roster, 99), 7U);
  EXPECT_EQ(ChoosePidPrefix(roster.members[1], roster, 6), 8U);
}

}  // namespace
}  // namespace varve::coordinator

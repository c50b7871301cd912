#include <gtest/gtest.h>

#include "schedule/failure.h"
#include "schedule/scan.h"
#include "store/outage.h"

namespace varve::schedule {
namespace {

// A scan of one unit.
class FailingScan : public testing::Test, ScanEffects {
 protected:
  void Start(size_t count, Duration batch_time, ScanRequest request = {}) {
    for (WorkerId id = 1; id <= count; ++id) workers_.emplace(id, Worker{.name = std::to_string(id), .warehouse = "w"});
    request.fragment.batch_time = batch_time;
    request.warehouse = "w";
    request.fragment.files.emplace_back().set_row_groups(1);
    request.NumberUnits();
    scan_.emplace(1, std::move(request), std::nullopt, workers_, balancer_, static_cast<ScanEffects&>(*this), now_);
  }

  void RunOutOfMemory(bool was_crowded_out) {
    pb::FromWorker message;
    message.mutable_failure()->set_sqlstate(sqlstate::kOutOfMemory);
    message.mutable_failure()->set_was_crowded_out(was_crowded_out);
    scan_->Receive(scan_->ledger().holder(0), message, now_);
    if (!scan_->ended()) scan_->Tick(now_ += kPauseForFailingWorker);
  }

  int TriesUntilItFails(bool was_crowded_out) {
    int tries = 0;
    for (; !error_; ++tries) RunOutOfMemory(was_crowded_out);
    return tries;
  }

  void Send(WorkerId, const pb::ToWorker& message) override {
    if (message.has_assign()) needs_room_ = message.assign().needs_room();
  }
  void Deliver(ScanId, WorkerId, pb::FromWorker::Batch&, const sql::ScanCounters&) override {}
  void End(ScanId, std::optional<Error> error, const sql::ScanCounters&) override { error_ = std::move(error); }

  Instant now_{1h};
  Workers workers_;
  Balancer balancer_;
  std::optional<Scan> scan_;
  std::optional<Error> error_;
  bool needs_room_ = false;
};

TEST_F(FailingScan, AWriteThatOthersCrowdOutWaitsForRoomButNotForEver) {
  Start(3, 1s);
  EXPECT_GT(TriesUntilItFails(true), kPatienceOfWrites / kPauseForFailingWorker);
  EXPECT_TRUE(needs_room_);
  EXPECT_EQ(error_->code(), sqlstate::kOutOfMemory);
}

TEST_F(FailingScan, OfLightScansOnlyOneThatGoesFirstWaitsForRoom) {
  for (const bool goes_first : {false, true}) {
    Start(3, 0s, {.is_light = true, .goes_first = goes_first});
    RunOutOfMemory(true);
    EXPECT_EQ(needs_room_, goes_first);
  }
}

TEST_F(FailingScan, AWriteThatWasCrowdedOutOnceOutlastsMissesOnEveryWorker) {
  Start(3, 1s);
  RunOutOfMemory(true);
  EXPECT_GE(TriesUntilItFails(false), kPatienceOfWrites / kPauseForFailingWorker);
}

TEST_F(FailingScan, AWriteThatIsTooLargeByItselfFailsSoon) {
  Start(3, 1s);
  EXPECT_EQ(TriesUntilItFails(false), 3);
}

TEST_F(FailingScan, ASilentStoreEndsItOnlyOnceEveryWorkerHasMissedIt) {
  Start(3, 1s);
  pb::FromWorker message;
  *message.mutable_failure() = ToFailure(store::Outage(""));
  scan_->Receive(scan_->ledger().holder(0), message, now_);
  now_ += kStoreProbeTime;
  for (auto& [id, worker] : workers_) {
    EXPECT_TRUE(worker.probes_store);
    EXPECT_FALSE(error_);
    worker.missed_store_at = now_;
    scan_->OnStoreMissed(now_);
  }
  EXPECT_TRUE(error_ && store::IsOutage(*error_));
}

TEST_F(FailingScan, RunawaysThatCrowdEachOtherOutFailSoon) {
  Start(3, 0s);
  EXPECT_EQ(TriesUntilItFails(true), 3);
}

}  // namespace
}  // namespace varve::schedule

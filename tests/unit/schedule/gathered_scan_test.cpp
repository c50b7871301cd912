#include <gtest/gtest.h>

#include "schedule/scan.h"

namespace varve::schedule {
namespace {

constexpr size_t kFiles = 52;
constexpr WorkerId kWorkers = 16;

// A scan of a year's files, which reads from one placement group.
class GatheredScan : public testing::Test, ScanEffects {
 protected:
  GatheredScan() {
    for (WorkerId id = 1; id <= kWorkers; ++id) {
      const std::string name = std::to_string(id);
      workers_.emplace(id, Worker{.name = name, .warehouse = "w", .address = name, .unit_us = 1000});
    }
    owner_ = Owners(workers_, "w").Of(group_);
    other_ = (owner_ % kWorkers) + 1;
  }

  void Start(bool stealing = true) {
    ScanRequest request{.fragment = {.place = {group_}}, .warehouse = "w", .stealing = stealing};
    for (size_t id = 1; id <= kFiles; ++id) {
      catalog::pb::DataFile& file = request.fragment.files.emplace_back();
      file.set_id(id);
      file.set_row_groups(1);
    }
    request.NumberUnits();
    scan_.emplace(1, std::move(request), std::nullopt, workers_, balancer_, static_cast<ScanEffects&>(*this), now_);
  }

  void GiveCopyTo(WorkerId worker) {
    pb::Copies copies;
    copies.add_keys(group_);
    balancer_.NoteCopies(worker, copies, now_);
  }

  void Report(bool has_begun, Duration wait) {
    Progress progress;
    progress.set_has_begun(has_begun);
    progress.set_unstarted_units(kFiles);
    progress.set_wait_us(wait.count());
    scan_->NoteProgress(owner_, progress, now_);
  }

  void YieldWhatWasAsked() {
    pb::FromWorker message;
    *message.mutable_yielded()->mutable_units() = steal_.value().units();
    scan_->Receive(owner_, message, now_);
  }

  size_t UnitsOf(WorkerId worker) const { return scan_->ledger().HeldBy(worker).size(); }

  void Send(WorkerId, const pb::ToWorker& message) override {
    if (message.has_steal()) steal_ = message.steal();
    work_.append_range(message.assign().work());
  }
  void Deliver(ScanId, WorkerId, pb::FromWorker::Batch&, const sql::ScanCounters&) override {}
  void End(ScanId, std::optional<Error>, const sql::ScanCounters&) override {}

  const placement::Key group_ = placement::GroupOf(7, {}, 1);
  Instant now_{1h};
  Workers workers_;
  WorkerId owner_ = kNobody;
  WorkerId other_ = kNobody;
  Balancer balancer_;
  std::optional<Scan> scan_;
  std::optional<pb::ToWorker::Steal> steal_;
  std::vector<pb::FileWork> work_;
};

TEST_F(GatheredScan, GoesToOneWorkerWhichReadsThroughTheOwnersOfTheFiles) {
  Start();
  EXPECT_EQ(UnitsOf(owner_), kFiles);
  for (const pb::FileWork& work : work_) {
    const WorkerId of_file = Owners(workers_, "w").Of(work.file().id());
    EXPECT_EQ(work.owner(), of_file == owner_ ? "" : std::to_string(of_file));
    EXPECT_EQ(work.placement_key(), group_);
    EXPECT_TRUE(work.is_copy());
  }
}

TEST_F(GatheredScan, IsSpreadIfItCouldNotBeTakenBack) {
  Start(/*stealing=*/false);
  EXPECT_GT(scan_->Awaited().size(), kWorkers / 2);
}

TEST_F(GatheredScan, GoesWholeToAQuieterHolderOfACopy) {
  GiveCopyTo(other_);
  workers_.at(owner_).waiting_units = 5;
  Start();
  EXPECT_EQ(UnitsOf(other_), kFiles);
}

TEST_F(GatheredScan, GoesWholeToTheRunnerUpWhenItsWorkerIsLost) {
  Start();
  const auto lost = workers_.extract(owner_);
  scan_->OnWorkerLost(owner_, lost.mapped(), now_);
  EXPECT_EQ(UnitsOf(Owners(workers_, "w").Of(group_)), kFiles);
}

TEST_F(GatheredScan, IsStolenWholeOrNotAtAll) {
  GiveCopyTo(other_);
  Start();
  Report(/*has_begun=*/true, 100ms);
  EXPECT_TRUE(scan_->Backlogs(now_).empty());
  Report(/*has_begun=*/false, 100ms);
  ASSERT_EQ(scan_->Backlogs(now_).size(), 1);
  EXPECT_EQ(scan_->Help(owner_, std::vector{other_}, now_), other_);
  EXPECT_EQ(steal_.value().share(), pb::ToWorker::Steal::WHOLE);
  YieldWhatWasAsked();
  EXPECT_EQ(UnitsOf(other_), kFiles);
}

TEST_F(GatheredScan, GoesToTheOwnersOfItsFilesOnceItProvesLarge) {
  Start();
  Report(/*has_begun=*/true, 2 * kLongestGathered);
  scan_->Tick(now_ += kLongestGathered / 2);
  Report(/*has_begun=*/true, kLongestGathered / 2);
  scan_->Tick(now_ += kLongestGathered / 2);
  EXPECT_FALSE(steal_);
  Report(/*has_begun=*/true, kLongestGathered);
  scan_->Tick(now_);
  EXPECT_EQ(steal_.value().share(), pb::ToWorker::Steal::REST);
  YieldWhatWasAsked();
  for (UnitId unit = 0; unit < kFiles; ++unit)
    EXPECT_EQ(scan_->ledger().holder(unit), Owners(workers_, "w").Of(unit + 1));
}

}  // namespace
}  // namespace varve::schedule

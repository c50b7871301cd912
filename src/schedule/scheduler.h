#pragma once

#include <map>

#include "schedule/stage_graph.h"

namespace varve::schedule {

// All of a coordinator's scans and what it knows of the workers: who has gone silent, and who is idle and could steal.
// No I/O and no lock.
class Scheduler : ScanRunner {
 public:
  explicit Scheduler(StageEffects& effects) : effects_(effects) {}

  void AddWorker(WorkerId id, Worker worker, Instant now);
  bool IsStalled(WorkerId id) const { return workers_.at(id).stalled; }
  void SetWarming(WorkerId id, bool warming);
  void RemoveWorker(WorkerId id, Instant now);
  void Receive(WorkerId from, pb::FromWorker message, Instant now);

  // IDs are below kFirstOwnId.
  void Start(ScanId id, ScanRequest request, Instant now);
  // These two ignore a scan that has ended. A stage must be stopped even then, and before its inputs.
  void Stop(ScanId id, Instant now);
  void Consumed(ScanId id, WorkerId worker, size_t bytes, Instant now);
  void Cancel(uint64_t query);
  // Call every kTickPeriod while has_scans().
  void Tick(Instant now);

  // Whether a worker's messages about this ID still matter.
  bool Runs(ScanId id) const { return scans_.contains(id); }
  bool has_scans() const { return !scans_.empty() || !graphs_.empty(); }

 private:
  static constexpr ScanId kFirstOwnId = ScanId{1} << 48;

  ScanId NewId() override { return next_own_id_++; }
  void Launch(ScanId id, ScanRequest request, StageRun run, ScanEffects& effects, Instant now) override;
  Scan* Find(ScanId id) override;
  void Halt(ScanId id) override;

  void OnStoreProbed(Worker& worker, bool reached, Instant now);
  void OnStatus(WorkerId from, const pb::FromWorker::Status& status, Instant now);
  void ReleaseUnclaimed(WorkerId from, const pb::FromWorker& message);
  void AdvanceGraphs(Instant now);
  void NoteIfSilent(WorkerId id, Instant awaited_since, Instant now);
  void FindSilentWorkers(Instant now);
  void ProbeCuts(Instant now);
  void MatchThieves(Instant now);
  void ForgetEndedScans();

  StageEffects& effects_;
  Workers workers_;
  Balancer balancer_;
  std::map<ScanId, Scan> scans_;
  std::map<uint64_t, StageGraph> graphs_;  // By query.
  std::map<ScanId, uint64_t> query_of_stage_;
  ScanId next_own_id_ = kFirstOwnId;
  Instant last_tick_;
  Instant next_match_;
  bool may_have_backlogs_ = false;  // At the last match.
  Instant awake_since_;
};

}  // namespace varve::schedule

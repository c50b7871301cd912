#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "schedule/balancer.h"
#include "schedule/laggards.h"
#include "schedule/ledger.h"
#include "schedule/messages.pb.h"
#include "schedule/stealing.h"
#include "schedule/thresholds.h"
#include "schedule/workers.h"
#include "sql/exchange.h"

namespace varve::schedule {

using ScanId = uint64_t;

// sql::ShuffleInput, by number.
struct StageInput {
  ScanId stage = 0;
  bool whole = false;
  bool divisible = false;
};

struct ScanRequest {
  // Moves the fragment's files into `files`. Callers owe this before the request goes to the scheduler's thread.
  void NumberUnits() {
    const bool may_gather = stealing && !fragment.is_background && fragment.batch_time == 0s;
    files = std::make_shared<ScanFiles>(std::exchange(fragment.files, {}), std::exchange(fragment.file_groups, {}),
                                        may_gather ? std::optional(fragment.place) : std::nullopt);
  }

  sql::Fragment fragment;
  std::string warehouse;
  bool stealing = true;
  // Output that may wait for a slow reader, shared among the workers. Each may always send one batch.
  size_t buffer_bytes = size_t{256} << 20;
  bool is_long = false;
  bool is_light = false;  // By its shape.
  // It is upkeep that makes the queries far cheaper. While a worker has it, all but their smallest scans are long.
  bool goes_first = false;
  size_t units_per_worker = kUnitsPerWorker;
  std::shared_ptr<const ScanFiles> files;
  Duration waited_for_workers{};  // In the queue, which counts toward kWaitForWorkers.

  // The rest is for a stage: a fragment that reads or makes a shuffle. All stages of a query have the same random
  // number.
  uint64_t query = 0;
  uint32_t attempt = 0;  // How often the statement has started again.
  std::vector<StageInput> inputs;
  bool shuffled = false;
  // Otherwise its batches are held back until it ends or they pass this, so that a loss can still take them back.
  uint64_t hold_bytes = 0;
  std::optional<bool> keeps_spares;  // Unset: where that pays.
  uint32_t least_partitions = 1;     // Tests ask for more, since one partition hides a wrong route.
};

// What one of a stage's scans has beyond the request.
struct StageRun {
  exec::pb::ShuffleTask task;
  UnitSet done;  // By earlier scans.
  Duration batch_time{};
  std::set<WorkerId> avoided;
};

class ScanEffects {
 public:
  virtual ~ScanEffects() = default;
  virtual void Send(WorkerId worker, const pb::ToWorker& message) = 0;
  // An accepted batch. Its bytes count against the worker's window until they are reported as consumed.
  virtual void Deliver(ScanId scan, WorkerId worker, pb::FromWorker::Batch& batch,
                       const sql::ScanCounters& counters) = 0;
  virtual void End(ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) = 0;
};

class StageEffects : public ScanEffects {
 public:
  // Of a stage whose batches are held back: they may be read now, as after End; or they no longer count.
  virtual void LetGo(ScanId stage) = 0;
  virtual void Retract(ScanId stage) = 0;
  // Of a shuffle, before its End.
  virtual void NoteSize(ScanId stage, sql::ShuffleSize size) = 0;
};

// One fragment on its way through the workers: who is given which units, and what happens when they fail to deliver.
class Scan {
 public:
  Scan(ScanId id, ScanRequest request, std::optional<StageRun> stage, Workers& workers, Balancer& balancer,
       ScanEffects& effects, Instant now);

  void Receive(WorkerId from, pb::FromWorker& message, Instant now);
  void NoteProgress(WorkerId worker, const Progress& progress, Instant now);
  void Consumed(WorkerId worker, size_t bytes, Instant now);
  // Its link has closed, and it has left `workers`.
  void OnWorkerLost(WorkerId worker, const Worker& lost, Instant now);
  // A worker has answered a probe: it does not reach the store.
  void OnStoreMissed(Instant now);
  // Issues further units, those that nobody holds, and those of silent workers.
  void Tick(Instant now);
  void Relocate(const exec::pb::InputLocations& locations);
  // The stage's inputs at `holder` are lost. A worker that still needs them fails at once.
  void GiveUpOn(WorkerId holder);
  // Tells the workers to forget the scan.
  void Stop();

  // Since when we have expected to hear from each worker that holds units.
  std::vector<std::pair<WorkerId, Instant>> Awaited() const;

  struct Backlog {
    WorkerId worker = kNobody;
    Duration wait{};
  };
  // The workers that an idle one might help.
  std::vector<Backlog> Backlogs(Instant now) const;
  std::vector<WorkerId> WhoCanTake(std::span<const WorkerId> thieves) const;
  // Has one of `thieves` take unstarted units of `victim`, or repeat all if it is stuck, provided that pays. Gives that
  // one, or kNobody.
  WorkerId Help(WorkerId victim, std::span<const WorkerId> thieves, Instant now);

  bool ended() const { return ended_; }
  const Ledger& ledger() const { return ledger_; }

 private:
  // What one worker knows of the scan.
  struct Attempt {
    Instant opened;
    Instant last_progress;
    Instant help_after;        // Once no thief could help it.
    Progress progress;         // As it last reported.
    WorkerId thief = kNobody;  // While a steal is unanswered.
    bool thief_reads_cold = false;
    bool has_stolen = false;
    int hedges_before = 0;  // Of its units, until it delivers.
    size_t uncredited_bytes = 0;
    size_t consumed_bytes = 0;
  };

  using Assignments = std::map<WorkerId, pb::ToWorker>;

  void OnBatch(WorkerId from, pb::FromWorker::Batch& batch, Instant now);
  void OnYield(WorkerId from, const pb::Units& units, Instant now);
  void OnFailure(WorkerId from, const Error& error, Instant now);
  void ProbeStore(const Error& outage, Instant now);
  bool WaitsOutCrowd(Instant now);
  bool GivesUp(const Error& error, Instant now) const;
  void NoteSuccess(WorkerId worker, Instant now);

  Owners OwnersWithout(WorkerId except) const;
  // Opens as many units as the busiest worker has room for, times the number of workers. So no more are ever open than
  // all workers have room for, and one file.
  void IssueNext(const Owners& owners, Instant now);
  // Gives units to the owners of their placement keys or the least loaded holders of copies, partitions to the workers
  // in turn, or either to `chosen`.
  void Issue(const std::vector<UnitId>& units, const Owners& owners, Instant now, WorkerId chosen = kNobody,
             bool cold = false);
  placement::Key KeyOf(UnitId unit) const;
  WorkerId HolderOf(placement::Key key, size_t units, const Owners& owners, const Assignments& planned);
  void Assign(std::span<const UnitId> units_of_file, WorkerId holder, const Owners& owners, pb::FileWork& work) const;
  void SendAssignments(Assignments& assignments, Instant now);
  void NoteHeat(WorkerId worker, const pb::FromWorker::Batch& batch);
  void Reissue(const std::vector<UnitId>& units, WorkerId avoid, Instant now, WorkerId chosen = kNobody);
  void Abandon(WorkerId worker, Instant now);
  void Revoke(WorkerId worker, const std::vector<UnitId>& units);
  std::vector<UnitId> StillHeld(WorkerId worker, std::span<const UnitId> units) const;
  uint64_t StoredBytes(std::span<const UnitId> units) const;

  // In scan_stealing.cpp.
  Route RouteOf(WorkerId victim, WorkerId thief, Instant now) const;
  bool MayYield(const Attempt& attempt) const;
  bool Stuck(WorkerId worker, const Attempt& attempt, Instant now) const;
  WorkerId StealCopied(WorkerId victim, const std::vector<UnitId>& units, std::span<const WorkerId> thieves);
  void ScatterIfLarge(Instant now);
  bool Hedge(WorkerId victim, WorkerId thief, Instant now);
  void Steal(WorkerId victim, WorkerId thief, std::span<const UnitId> units, size_t most, Duration unit_link_time = {},
             pb::ToWorker::Steal::Share share = pb::ToWorker::Steal::FAIR);

  // A long scan reads columns that copies lack.
  bool uses_copies() const { return stealing_ && !is_long_ && !by_partition(); }
  bool compares_workers() const { return is_light_ && !is_long_ && !stage_ && stealing_; }
  bool by_partition() const { return stage_ && !stage_->task.partitions().empty(); }
  bool Throttled(const Attempt& attempt) const { return attempt.uncredited_bytes >= window_bytes_; }
  void End(std::optional<Error> error);
  const sql::ScanCounters& Counters();
  pb::ToWorker NewMessage() const;

  const ScanId id_;
  const std::string plan_;
  const size_t units_per_worker_;
  const std::string warehouse_;
  const bool stealing_;
  const bool is_long_;
  const bool is_light_;
  const bool is_background_;
  const bool goes_first_;
  const bool writes_;
  std::optional<StageRun> stage_;
  Workers& workers_;
  Balancer& balancer_;
  ScanEffects& effects_;

  Ledger ledger_;
  size_t window_bytes_ = 0;
  std::map<WorkerId, Attempt> attempts_;
  bool needs_room_ = false;
  bool ended_ = false;

  Instant last_had_workers_;
  Duration longest_batch_{};
  Pace pace_{is_light_};
  Laggards laggards_;
  // One worker reads its group's files, until the scan proves large. Then they go by their own IDs.
  bool is_gathered_ = ledger_.files().has_placement_group();
  std::map<placement::Key, std::vector<WorkerId>> choices_;  // For each key that several workers have, those.
  // These count since the last accepted batch.
  int hedges_ = 0;
  int failures_ = 0;
  std::set<WorkerId> failed_;
  size_t workers_to_try_ = 0;
  Instant first_failure_;
  std::optional<Instant> crowded_since_;
  bool ran_out_of_memory_ = false;  // On one of `failed_`.
  Instant retry_after_;             // Until then, units wait for a worker that has not failed.
  std::map<std::string, int> losses_;
  std::optional<Error> outage_;  // The last of the store, as a worker reported it.
  Instant outage_at_;

  sql::ScanCounters counters_;
  std::set<size_t> files_stolen_;
  std::set<size_t> files_reissued_;
};

}  // namespace varve::schedule

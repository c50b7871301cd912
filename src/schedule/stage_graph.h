#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "schedule/scan.h"

namespace varve::schedule {

// Runs a graph's scans.
class ScanRunner {
 public:
  virtual ~ScanRunner() = default;
  virtual ScanId NewId() = 0;
  // `effects` may be called before this returns.
  virtual void Launch(ScanId id, ScanRequest request, StageRun run, ScanEffects& effects, Instant now) = 0;
  // Null once it has ended.
  virtual Scan* Find(ScanId id) = 0;
  virtual void Halt(ScanId id) = 0;
};

// The stages of one query that make or read shuffles: when each runs, where its accepted output is, and what runs again
// when some is lost. A stage runs as one Scan after another, each over the units that are still missing.
//
// Attempts differ, so no result may mix what came from lost output with what comes from its replacement: before a stage
// makes lost output again, everything downstream of it is thrown away. Output that nothing needs any more is not made
// again. So that losses do not starve a long query, its outputs get spares on other workers. A spare has the same
// bytes, so it takes its original's place and nothing is thrown away.
//
// No I/O and no lock. Call Advance after anything else, and never from inside a Scan.
class StageGraph : ScanEffects {
 public:
  StageGraph(ScanRunner& runner, Workers& workers, StageEffects& effects)
      : runner_(runner), workers_(workers), effects_(effects) {}

  // Its inputs have lower IDs, and are removed after it.
  void Add(ScanId id, ScanRequest request, Instant now);
  void Remove(ScanId id);
  // Fails every stage, and frees their outputs.
  void Cancel();
  void Consumed(ScanId id, WorkerId worker, size_t bytes, Instant now);

  // It has left `workers`.
  void OnWorkerLost(WorkerId id, const Worker& lost);
  // The next two ignore what is not theirs. This one stops the scan, whose `reader` has forgotten it.
  void OnUnreadable(ScanId scan, WorkerId reader, WorkerId holder);
  // Sets the copies that it takes to zero.
  void OnAdopted(ScanId move, pb::Outputs& copies);
  void Tick(Instant now);
  void Advance(Instant now);

  // Since when we have expected to hear from each worker that holds or fetches outputs.
  const std::map<WorkerId, Instant>& Awaited() const { return awaited_; }
  bool empty() const { return stages_.empty(); }

 private:
  using OutputId = uint64_t;

  struct Copy {
    OutputId id = 0;
    WorkerId holder = kNobody;
  };

  struct Output {
    OutputId id = 0;
    WorkerId holder = kNobody;
    std::vector<UnitId> units;
    uint64_t rows = 0;
    uint64_t stored_bytes = 0;
    Copy spare;  // Never on the same worker. No reader knows of it.
  };

  struct Stage {
    ScanRequest request;
    std::vector<exec::pb::Partition> partitions;  // Chosen when it first runs.
    std::vector<Output> outputs;
    UnitSet done;
    std::vector<uint64_t> bucket_bytes;  // Also of outputs that were lost.
    uint64_t held_bytes = 0;
    uint64_t fineness = 1;

    ScanId scan = 0;        // While it runs.
    bool complete = false;  // A scan has ended with every unit done, and none was lost since.
    bool ended = false;     // Its owner has been told.
    std::optional<Error> error;
    bool lost_output = false;  // Since what is downstream was last thrown away.
    bool escaped = false;      // Rows that depend on it have left the graph, and cannot be taken back.
    bool collected = false;

    sql::ScanCounters earlier;  // Of its scans before this one.
    sql::ScanCounters counters;
  };

  struct Move {
    WorkerId from = kNobody;
    WorkerId to = kNobody;
    std::vector<OutputId> outputs;
    bool makes_spares = false;  // Otherwise the copies replace the originals.
  };

  void Send(WorkerId worker, const pb::ToWorker& message) override { effects_.Send(worker, message); }
  void Deliver(ScanId scan, WorkerId worker, pb::FromWorker::Batch& batch, const sql::ScanCounters& counters) override;
  void End(ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) override;

  // False if it had to change the graph, and must be called again.
  bool RunWhatIsNeeded(Instant now);
  void Launch(ScanId id, Stage& stage, Instant now);
  void ChoosePartitions(Stage& stage) const;
  exec::pb::InputLocations Locations(const Stage& stage) const;
  void Count(Stage& stage, const sql::ScanCounters& scan);
  void Escape(Stage& stage);
  void Halt(Stage& stage);
  void Fail(ScanId id, const Error& error);
  void FailAll(const Error& error);

  // The statement itself is downstream. Finished stages stay, for its next attempt to take.
  void RestartStatement();
  void DiscardDownstream(ScanId id);
  void TakeBack(ScanId id, Stage& stage);
  void Discard(Stage& stage);
  // Says whether it held any but spares.
  bool LoseOutputsOf(WorkerId holder);
  std::set<WorkerId> Avoided() const;
  void NoteSetback(const std::string& worker);
  void Free(const std::vector<Output>& outputs);
  void Release(const std::vector<Copy>& copies);

  // In stage_moves.cpp.
  void PlanMoves(Instant now);
  // Leaves `holder` only with outputs that have no spare. Says whether it held any but spares.
  bool UseSparesInsteadOf(WorkerId holder);
  void Replace(Output& output, Copy copy);
  void MoveOffLeavingWorkers(Instant now);
  std::vector<ScanId> StagesWorthSpares(Instant now) const;
  void KeepSpares(Instant now);
  void CollectSmallOutputs(Stage& stage, Instant now);
  void StartMove(Move move, Instant now);
  // To the running scans, and only then frees the originals.
  void AnnounceMoves();

  ScanRunner& runner_;
  Workers& workers_;
  StageEffects& effects_;

  std::map<ScanId, Stage> stages_;
  std::map<ScanId, ScanId> stage_of_scan_;
  uint32_t buckets_ = 0;
  uint32_t attempt_ = 0;  // Of the statement; stages of earlier ones fail.
  bool changed_ = false;
  Instant now_;
  Instant began_;
  Duration work_{};  // Of all accepted batches.

  std::map<WorkerId, Instant> awaited_;
  std::map<ScanId, Move> moves_;
  Instant next_move_;
  std::vector<Copy> moved_originals_;
  std::map<WorkerId, Instant> spares_resume_;  // For the holders whose last spares were not all made.
  uint64_t next_keeper_ = 0;

  size_t units_done_ = 0;
  size_t most_units_done_ = 0;
  std::map<std::string, int> setbacks_;  // Since units_done_ last passed its record.
  int silences_ = 0;
  std::map<WorkerId, int> failed_reads_;
  std::set<WorkerId> avoided_;
};

}  // namespace varve::schedule

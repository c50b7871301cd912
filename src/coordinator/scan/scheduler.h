#pragma once

#include <map>

#include "coordinator/scan/scan.h"

namespace varve::coordinator {

// All of a coordinator's scans and what it knows of the workers: who has gone silent, and who is idle and could steal.
// No I/O and no lock.
class Scheduler {
 public:
  static constexpr Duration kTickPeriod = 5ms;

  explicit Scheduler(ScanEffects& effects) : effects_(effects) {}

  void AddWorker(WorkerId id, Worker worker, Instant now);
  void SetWarming(WorkerId id, bool warming) { workers_.at(id).warming = warming; }
  void RemoveWorker(WorkerId id, Instant now);
  void Receive(WorkerId from, worker::pb::FromWorker message, Instant now);

  void Start(ScanId id, ScanRequest request, Instant now);
  // These two ignore a scan that has ended.
  void Stop(ScanId id);
  void Consumed(ScanId id, WorkerId worker, size_t bytes, Instant now);
  // Call every kTickPeriod while has_scans().
  void Tick(Instant now);

  bool has_scans() const { return !scans_.empty(); }

 private:
  void FindSilentWorkers(Instant now);
  void MatchThieves(Instant now);
  void ForgetEndedScans();

  ScanEffects& effects_;
  Workers workers_;
  std::map<ScanId, Scan> scans_;
  Instant last_tick_;
  Instant awake_since_;
};

}  // namespace varve::coordinator

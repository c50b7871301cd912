#pragma once

#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/cpu_pacer.h"
#include "base/thread_pool.h"
#include "exec/executor.h"
#include "net/event_loop.h"
#include "net/server.h"
#include "schedule/scan_queue.h"
#include "store/object_store.h"
#include "worker/parking.h"
#include "worker/peer_reads.h"
#include "worker/scan_threads.h"
#include "worker/shuffle_service.h"
#include "worker/turn_pool.h"

namespace varve::worker {

class Warmer;

// Runs a ScanQueue on real links, threads and files. Destroy it after `loop` has stopped.
class ScanService : schedule::ScanQueue::Effects {
 public:
  ScanService(net::EventLoop& loop, net::Server& server, exec::Executor& executor, PeerReads& peers,
              ShuffleService& shuffles, Warmer& warmer, store::ObjectStore& store, size_t threads, uint64_t copy_bytes);
  ~ScanService() override;

  // Returns when the batches in hand are sent and coordinators have ended their scans, or after `patience`. While it
  // has shuffled rows that no other worker has taken over, or is making some, it waits up to `patience_with_outputs`,
  // but only if it `has_heirs`: otherwise all queries are waiting for its successor.
  void Drain(Duration patience, Duration patience_with_outputs, const std::function<bool()>& has_heirs);
  // Queries may use this file here, though another worker owns it. `bytes` count against the room for copies.
  void NoteWarmed(catalog::FileId file, uint64_t bytes);
  void SetStalled(bool stalled);
  // Whether a thread has been in one unit for seconds.
  bool HasSlowUnit();

 private:
  class OpenScan;
  class TurnUnits;

  void Send(schedule::LinkId link, schedule::pb::FromWorker message) override;
  std::shared_ptr<schedule::ScanQueue::Attachment> Attach(schedule::pb::ToWorker::Assign& first) override;
  void Discard(schedule::OutputId output) override;
  void Adopt(schedule::LinkId link, uint64_t move, schedule::pb::ToWorker::Adopt request) override;
  void Probe(const net::LinkPtr& link, schedule::pb::ToWorker::Probe probe);
  void ProbeStore(const net::LinkPtr& link);
  void Copy(schedule::pb::ToWorker::Copy copy, uint64_t room_bytes) override;
  void Shun(const std::string& address) override { peers_.Shun(address); }
  uint64_t FetchBytesPerSecond() override { return peers_.BytesPerSecond(); }
  bool ScansHoldMuchMemory() override;

  void Receive(const net::LinkPtr& link, const std::string& bytes);
  void FreeUnlocked(schedule::Lane lane, std::shared_ptr<void> garbage);
  void KeepHeartbeat();
  void KeepWatch();
  void ReplaceStuckThreads();
  void WakeThreads();
  void SetOutput(schedule::ScanQueue::Turn& turn, std::string output, Parking& parking,
                 schedule::pb::FromWorker::Batch& batch);
  void RunTurn(schedule::ScanQueue::Turn& turn, std::span<const schedule::UnitName> ahead, TurnPool::Work work,
               schedule::pb::FromWorker::Batch& batch);
  void Work(ScanThreads::Thread& thread, const std::stop_token& stop);

  net::EventLoop& loop_;
  exec::Executor& executor_;
  PeerReads& peers_;
  ShuffleService& shuffles_;
  Warmer& warmer_;
  store::ObjectStore& store_;

  QueueLock mutex_;
  std::map<schedule::LinkId, net::LinkPtr> links_;
  schedule::ScanQueue queue_;
  // Closing a fragment takes DuckDB's locks, which a turn holds when it takes ours, so the threads do it unlocked.
  std::map<schedule::Lane, std::vector<std::shared_ptr<void>>> dropped_;
  bool heartbeat_scheduled_ = false;
  bool watch_scheduled_ = false;
  const double turn_width_;
  CpuPacer pacer_;
  metrics::Counter short_units_{"short_units_total",
                                "Row groups and partitions that the threads for short scans began."};
  metrics::Counter long_units_{"long_units_total", "Those that the threads for long scans began."};
  std::stop_source stopping_;
  ThreadPool adopters_;
  ThreadPool copier_{1};
  ScanThreads threads_;
};

}  // namespace varve::worker

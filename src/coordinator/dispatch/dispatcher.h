#pragma once

#include <atomic>
#include <deque>
#include <expected>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/cancel.h"
#include "base/scratch_pool.h"
#include "base/thread_pool.h"
#include "coordinator/dispatch/parked_outputs.h"
#include "net/event_loop.h"
#include "net/peer.h"
#include "placement/directory_client.h"
#include "schedule/scheduler.h"

namespace varve::coordinator {

// Runs a Scheduler on real links, and hands its batches to the queries' threads. Destroy it after `loop` has stopped.
class Dispatcher : schedule::StageEffects {
 public:
  // Called from any thread; each may be empty.
  struct Watcher {
    std::function<void(schedule::ScanId, const sql::ScanCounters&)> on_counters;  // A scan's totals so far.
    std::function<void(uint64_t bytes)> on_output_taken;  // It no longer waits in memory for its reader.
    std::function<void(Duration cpu)> on_batch;
    // With each heartbeat of a worker at which the scan waits for its bytes.
    std::function<void()> on_cold;
  };

  // Large outputs wait for their readers in `parked_memory_bytes`, and beyond that in `folders`.
  Dispatcher(net::EventLoop& loop, std::string secret, ScratchPool* folders = nullptr,
             uint64_t parked_memory_bytes = 0);
  ~Dispatcher() override;

  // On the loop.
  void OnRoster(const placement::Roster& roster);
  // On the loop too. Those that have had a scan since the last call.
  std::set<std::string> TakeScannedWarehouses();
  // On the loop too. See Member.unusable_workers.
  std::vector<std::string> FindUnusableWorkers();
  // The rest is thread-safe. A fragment's inputs come from StartShuffle, and need `folders` for a result that is held.
  std::unique_ptr<sql::BatchStream> Start(schedule::ScanRequest request, std::shared_ptr<const Cancellation> cancel,
                                          Watcher watcher = {}, ScratchPool* folders = nullptr);
  std::shared_ptr<sql::Shuffle> StartShuffle(schedule::ScanRequest request, std::shared_ptr<const Cancellation> cancel,
                                             Watcher watcher);
  // Stops a query's stages without waiting for their owners.
  void Cancel(uint64_t query);

  static bool HasFinished(const sql::Shuffle& shuffle);

 private:
  struct Inbox;
  class Handle;
  class Stream;
  class Shuffle;

  struct Connection {
    bool warming() const { return member.state() == placement::pb::Member::WARMING; }

    placement::pb::Member member;
    std::unique_ptr<net::Peer> peer;
    schedule::WorkerId id = schedule::kNobody;  // While the link is open.
    std::optional<Instant> unusable_since;
  };

  void Send(schedule::WorkerId worker, const schedule::pb::ToWorker& message) override;
  void Deliver(schedule::ScanId scan, schedule::WorkerId worker, schedule::pb::FromWorker::Batch& batch,
               const sql::ScanCounters& counters) override;
  void End(schedule::ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) override;
  void LetGo(schedule::ScanId stage) override;
  void Retract(schedule::ScanId stage) override;
  void NoteSize(schedule::ScanId stage, sql::ShuffleSize size) override;

  void FetchParked(const Connection& connection, schedule::pb::FromWorker message);
  void OnFetched();
  void StopNeedlessFetches();
  void NoteColdScans(const schedule::pb::FromWorker::Status& status);
  void Connect(Connection& connection);
  void Disconnected(Connection& connection);
  void KeepTicking();
  void SendHeldStops(schedule::WorkerId worker);

  net::EventLoop& loop_;
  const std::string secret_;
  std::atomic<schedule::ScanId> last_scan_ = 0;
  std::atomic<uint64_t> spooled_bytes_ = 0;
  ParkedOutputs parked_;

  schedule::Scheduler scheduler_{*this};
  std::map<std::string, Connection> connections_;  // By the worker's name.
  std::map<schedule::WorkerId, net::LinkPtr> links_;
  // They go with the next message to their worker, which spares both ends a system call and a wake-up.
  std::map<schedule::WorkerId, std::vector<std::string>> held_stops_;
  bool stops_scheduled_ = false;
  schedule::WorkerId last_worker_ = schedule::kNobody;
  std::map<schedule::ScanId, std::shared_ptr<Inbox>> inboxes_;
  std::set<std::string> scanned_warehouses_;
  bool tick_scheduled_ = false;

  struct Fetch {
    schedule::ScanId scan = 0;
    std::stop_source stop;
  };
  std::map<std::pair<schedule::WorkerId, uint64_t>, Fetch> fetches_;  // By the parked output.
  // Here and not in the loop's queue, which outlives what they use.
  struct Fetched {
    schedule::WorkerId worker = schedule::kNobody;
    schedule::pb::FromWorker message;
    std::expected<std::unique_ptr<Pieces>, Error> output;  // Null if it was stopped.
  };
  std::mutex fetched_mutex_;
  std::deque<Fetched> fetched_;
  std::unique_ptr<Pieces> arriving_;  // Of the batch that the scheduler is looking at.
  ThreadPool fetchers_;
};

}  // namespace varve::coordinator

#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/cancel.h"
#include "base/scratch_pool.h"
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
  };

  Dispatcher(net::EventLoop& loop, std::string secret);
  ~Dispatcher() override;

  // On the loop.
  void OnRoster(const placement::Roster& roster);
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
  };

  void Send(schedule::WorkerId worker, const schedule::pb::ToWorker& message) override;
  void Deliver(schedule::ScanId scan, schedule::WorkerId worker, schedule::pb::FromWorker::Batch& batch,
               const sql::ScanCounters& counters) override;
  void End(schedule::ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) override;
  void LetGo(schedule::ScanId stage) override;
  void Retract(schedule::ScanId stage) override;
  void NoteSize(schedule::ScanId stage, sql::ShuffleSize size) override;

  void Connect(Connection& connection);
  void Disconnected(Connection& connection);
  void KeepTicking();
  void SendHeldStops(schedule::WorkerId worker);

  net::EventLoop& loop_;
  const std::string secret_;
  std::atomic<schedule::ScanId> last_scan_ = 0;
  std::atomic<uint64_t> spooled_bytes_ = 0;

  schedule::Scheduler scheduler_{*this};
  std::map<std::string, Connection> connections_;  // By the worker's name.
  std::map<schedule::WorkerId, net::LinkPtr> links_;
  // They go with the next message to their worker, which spares both ends a system call and a wake-up.
  std::map<schedule::WorkerId, std::vector<std::string>> held_stops_;
  bool stops_scheduled_ = false;
  schedule::WorkerId last_worker_ = schedule::kNobody;
  std::map<schedule::ScanId, std::shared_ptr<Inbox>> inboxes_;
  bool tick_scheduled_ = false;
};

}  // namespace varve::coordinator

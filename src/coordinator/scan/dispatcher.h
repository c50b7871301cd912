#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/cancel.h"
#include "base/scratch_pool.h"
#include "coordinator/scan/scheduler.h"
#include "net/event_loop.h"
#include "net/peer.h"
#include "placement/directory_client.h"

namespace varve::coordinator {

// Runs a Scheduler on real links, and hands its batches to the queries' threads. Destroy it after `loop` has stopped.
class Dispatcher : StageEffects {
 public:
  // Called from any thread; either may be empty.
  struct Watcher {
    std::function<void(ScanId, const sql::ScanCounters&)> on_counters;  // A scan's totals so far.
    std::function<void(uint64_t bytes)> on_output_taken;                // It no longer waits in memory for its reader.
  };

  Dispatcher(net::EventLoop& loop, std::string secret);
  ~Dispatcher() override;

  // On the loop.
  void OnRoster(const placement::Roster& roster);
  // The rest is thread-safe. A fragment's inputs come from StartShuffle, and need `folders` for a result that is held.
  std::unique_ptr<sql::BatchStream> Start(ScanRequest request, std::shared_ptr<const Cancellation> cancel,
                                          Watcher watcher = {}, ScratchPool* folders = nullptr);
  std::shared_ptr<sql::Shuffle> StartShuffle(ScanRequest request, std::shared_ptr<const Cancellation> cancel,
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
    WorkerId id = kNobody;  // While the link is open.
  };

  void Send(WorkerId worker, const worker::pb::ToWorker& message) override;
  void Deliver(ScanId scan, WorkerId worker, worker::pb::FromWorker::Batch& batch,
               const sql::ScanCounters& counters) override;
  void End(ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) override;
  void LetGo(ScanId stage) override;
  void Retract(ScanId stage) override;
  void NoteSize(ScanId stage, sql::ShuffleSize size) override;

  void Connect(Connection& connection);
  void Disconnected(Connection& connection);
  void KeepTicking();

  net::EventLoop& loop_;
  const std::string secret_;
  std::atomic<ScanId> last_scan_ = 0;
  std::atomic<uint64_t> spooled_bytes_ = 0;

  Scheduler scheduler_{*this};
  std::map<std::string, Connection> connections_;  // By the worker's name.
  std::map<WorkerId, net::LinkPtr> links_;
  WorkerId last_worker_ = kNobody;
  std::map<ScanId, std::shared_ptr<Inbox>> inboxes_;
  bool tick_scheduled_ = false;
};

}  // namespace varve::coordinator

#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/cancel.h"
#include "coordinator/scan/scheduler.h"
#include "net/event_loop.h"
#include "net/peer.h"
#include "placement/directory_client.h"

namespace varve::coordinator {

// Runs a Scheduler on real links, and hands its batches to the queries' threads. Destroy it after `loop` has stopped.
class Dispatcher : ScanEffects {
 public:
  // Called on the loop with a scan's totals so far.
  using CounterWatcher = std::function<void(ScanId, const sql::ScanCounters&)>;

  Dispatcher(net::EventLoop& loop, std::string secret);
  ~Dispatcher() override;

  // On the loop.
  void OnRoster(const placement::Roster& roster);
  // Thread-safe.
  std::unique_ptr<sql::BatchStream> Start(ScanRequest request, std::shared_ptr<const Cancellation> cancel,
                                          CounterWatcher on_counters);

 private:
  struct Inbox;
  class Stream;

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

  void Connect(Connection& connection);
  void Disconnected(Connection& connection);
  void KeepTicking();

  net::EventLoop& loop_;
  const std::string secret_;
  std::atomic<ScanId> last_scan_ = 0;

  Scheduler scheduler_{*this};
  std::map<std::string, Connection> connections_;  // By the worker's name.
  std::map<WorkerId, net::LinkPtr> links_;
  WorkerId last_worker_ = kNobody;
  std::map<ScanId, std::shared_ptr<Inbox>> inboxes_;
  bool tick_scheduled_ = false;
};

}  // namespace varve::coordinator

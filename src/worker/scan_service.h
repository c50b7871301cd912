#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "exec/executor.h"
#include "net/event_loop.h"
#include "net/server.h"
#include "worker/peer_reads.h"
#include "worker/scan_queue.h"

namespace varve::worker {

// Runs a ScanQueue on real links, threads and files. Destroy it after `loop` has stopped.
class ScanService : ScanQueue::Effects {
 public:
  ScanService(net::EventLoop& loop, net::Server& server, exec::Executor& executor, PeerReads& peers, size_t threads);
  ~ScanService() override;

  // Returns when the batches in hand are sent and coordinators have ended their scans, or after `patience`.
  void Drain(Duration patience);

 private:
  class OpenScan;
  class TurnUnits;

  void Send(LinkId link, pb::FromWorker message) override;
  std::shared_ptr<ScanQueue::Attachment> Attach(std::string plan) override;

  void Receive(const net::LinkPtr& link, const std::string& bytes);
  void KeepHeartbeat();
  void WakeThreads();
  void Work(Lane lane, const std::stop_token& stop);

  net::EventLoop& loop_;
  exec::Executor& executor_;
  PeerReads& peers_;

  std::mutex mutex_;
  std::condition_variable_any work_arrived_;
  std::condition_variable_any long_work_arrived_;
  std::map<LinkId, net::LinkPtr> links_;
  ScanQueue queue_{*this};
  // Closing a fragment takes DuckDB's locks, which a turn holds when it takes ours, so the threads do it unlocked.
  std::vector<std::shared_ptr<void>> dropped_;
  bool heartbeat_scheduled_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace varve::worker

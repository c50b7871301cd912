#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/thread_pool.h"
#include "exec/executor.h"
#include "net/event_loop.h"
#include "net/server.h"
#include "worker/peer_reads.h"
#include "worker/scan_queue.h"
#include "worker/shuffle_service.h"

namespace varve::worker {

// Runs a ScanQueue on real links, threads and files. Destroy it after `loop` has stopped.
class ScanService : ScanQueue::Effects {
 public:
  ScanService(net::EventLoop& loop, net::Server& server, exec::Executor& executor, PeerReads& peers,
              ShuffleService& shuffles, size_t threads);
  ~ScanService() override;

  // Returns when the batches in hand are sent and coordinators have ended their scans, or after `patience`. While it
  // has shuffled rows that no other worker has taken over, or is making some, it waits up to `patience_with_outputs`.
  void Drain(Duration patience, Duration patience_with_outputs);

 private:
  class OpenScan;
  class TurnUnits;

  void Send(LinkId link, pb::FromWorker message) override;
  std::shared_ptr<ScanQueue::Attachment> Attach(pb::ToWorker::Assign& first) override;
  void Discard(OutputId output) override;
  void Adopt(LinkId link, uint64_t move, pb::ToWorker::Adopt request) override;

  void Receive(const net::LinkPtr& link, const std::string& bytes);
  void FreeUnlocked(Lane lane, std::shared_ptr<void> garbage);
  void KeepHeartbeat();
  void WakeThreads();
  void Work(Lane lane, const std::stop_token& stop);

  net::EventLoop& loop_;
  exec::Executor& executor_;
  PeerReads& peers_;
  ShuffleService& shuffles_;

  std::mutex mutex_;
  std::condition_variable_any work_arrived_;
  std::condition_variable_any long_work_arrived_;
  std::map<LinkId, net::LinkPtr> links_;
  ScanQueue queue_{*this, shuffles_.partition_bytes()};
  // Closing a fragment takes DuckDB's locks, which a turn holds when it takes ours, so the threads do it unlocked.
  std::map<Lane, std::vector<std::shared_ptr<void>>> dropped_;
  bool heartbeat_scheduled_ = false;
  std::stop_source stopping_;
  ThreadPool adopters_;
  std::vector<std::jthread> threads_;
};

}  // namespace varve::worker

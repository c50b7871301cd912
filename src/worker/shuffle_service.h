#pragma once

#include <memory>
#include <stop_token>

#include "base/metrics.h"
#include "exec/shuffle/session.h"
#include "net/caller.h"
#include "net/server.h"
#include "schedule/messages.pb.h"

namespace varve::worker {

// A worker's ShuffleStore, and its links to those of the others. Thread-safe.
class ShuffleService {
 public:
  ShuffleService(net::Server& server, std::string secret, exec::ShuffleStoreOptions options, uint64_t partition_bytes);

  std::shared_ptr<exec::ShuffleSession> Open(exec::pb::ShuffleTask task);
  // Blocks while it copies. The list ends before the first output that it cannot get.
  schedule::pb::Outputs Adopt(const schedule::pb::ToWorker::Adopt& request, const std::stop_token& stop);
  // Blocks until that worker answers, or a read of its rows would have failed.
  bool Reaches(const std::string& address, const std::stop_token& stop);

  exec::ShuffleStore& store() { return store_; }
  uint64_t partition_bytes() const { return partition_bytes_; }

 private:
  exec::ShuffleStore store_;
  const uint64_t partition_bytes_;
  net::Caller caller_;  // Its own, so that bulk transfers hold up no read of a short scan.
  metrics::Counter spares_{"shuffle_spares_total", "Outputs of other workers that got a spare here."};
};

}  // namespace varve::worker

#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "scan/residence.h"
#include "worker/peer_reads.h"

namespace varve::worker {

// Makes columns of files ready for scans before any asks for them: from the worker's disk, a peer or else the store. A
// failure costs only warmth. Thread-safe.
class Preparer {
 public:
  Preparer(scan::Residence& residence, PeerReads& peers, size_t threads, uint64_t cache_bytes);
  ~Preparer();

  // Prepares the `noted` parts that are `wanted` when their turn comes, in their order, up to half of the cache.
  void PrepareNoted(std::span<const scan::pb::HotFile> noted,
                    const std::function<bool(const scan::pb::HotFile&)>& wanted, const std::stop_token& stop);
  // Converts a new file, whose chunks are in the cache: the columns that are hot in its kind, or if none is,
  // `expected`. Waits for that only briefly.
  void PrepareNew(const catalog::pb::DataFile& file, scan::Residence::Columns expected);

 private:
  // One file's work. It ends with its last reference.
  struct Job;

  scan::Residence::Reads ReadsOf(const scan::pb::HotFile& part);
  void Begin(std::shared_ptr<Job> job);
  void ReadyRowGroup(const Job& job, uint32_t row_group);

  scan::Residence& residence_;
  PeerReads& peers_;
  const uint64_t most_bytes_;
  const size_t row_groups_at_once_;
  std::mutex cores_mutex_;
  std::condition_variable core_freed_;
  size_t free_cores_;
  const std::shared_ptr<Cancellation> closing_ = std::make_shared<Cancellation>();
  metrics::Counter warmed_files_{"warmed_files_total", "Hot files that were made ready before a query asked."};
  ThreadPool pool_;
};

}  // namespace varve::worker

#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "base/metrics.h"
#include "base/thread_pool.h"
#include "scan/residence.h"
#include "worker/handover/neighbours.h"
#include "worker/hot_notes.h"
#include "worker/peer_reads.h"

namespace varve::worker {

// Has files fetched and converted before queries ask for them, and keeps this worker's note of what is hot. A failure
// costs only warmth. Thread-safe.
class Warmth {
 public:
  using OfFile = std::function<void(catalog::FileId)>;

  Warmth(scan::Residence& residence, HotNotes notes, const Neighbours& neighbours, PeerReads& peers, size_t threads,
         uint64_t cache_bytes);
  ~Warmth();

  // From now on it fetches the noted files that this worker owns, again whenever another has gone, and writes its note.
  void Start();
  // Ends that, after a last note unless the store is slow.
  void Stop();
  // Fetches the noted files that are `wanted` when their turn comes, hottest first, up to half of the cache. `on_done`
  // is called on other threads, and never after this returns.
  void FetchNoted(const std::function<bool(catalog::FileId)>& wanted, const std::stop_token& stop,
                  const OfFile& on_done = {}, bool asks_peers = true);
  // Converts a new file, whose chunks are in the cache: the columns that are hot in its kind, or if none is,
  // `expected`. Waits for that only briefly.
  void Prepare(const catalog::pb::DataFile& file, scan::Residence::Columns expected);

 private:
  // One file's work. It ends with its last reference.
  struct Job;

  bool IsOwn(catalog::FileId file) const;
  void KeepUntil(const std::stop_token& stop);
  void WriteNote();
  void Begin(std::shared_ptr<Job> job);
  void ReadyRowGroup(const Job& job, uint32_t row_group);

  scan::Residence& residence_;
  const HotNotes notes_;
  const Neighbours& neighbours_;
  PeerReads& peers_;
  const uint64_t most_bytes_;
  const size_t row_groups_at_once_;
  std::mutex cores_mutex_;
  std::condition_variable core_freed_;
  size_t free_cores_;
  uint64_t noted_edition_ = 0;
  const std::shared_ptr<Cancellation> closing_ = std::make_shared<Cancellation>();
  metrics::Counter warmed_files_{"warmed_files_total", "Hot files that were made ready before a query asked."};
  std::stop_source stopping_;
  std::promise<void> kept_;
  ThreadPool pool_;
  std::jthread keeper_;  // Last, since it uses the rest.
};

}  // namespace varve::worker

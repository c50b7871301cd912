#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "cache/disk_cache.h"
#include "worker/handover/neighbours.h"
#include "worker/handover/plan.h"

namespace varve::worker {

// A worker's cache as handover sees it: entries to list, take out and put in, all at one bounded rate. Thread-safe.
class Shelf {
 public:
  // The rest of the worker. Any may be empty.
  struct Hooks {
    // A writer has given all of a file's chunks.
    std::function<void(const catalog::pb::DataFile&, std::vector<catalog::pb::Column> expected)> on_new_file;
    // A file that is warm here is getting another owner.
    std::function<void(catalog::FileId, uint64_t hot_bytes)> on_handed_over;
    std::function<bool()> queries_wait;
  };

  Shelf(cache::DiskCache& cache, const Neighbours& neighbours, uint64_t bytes_per_second, Hooks hooks = {})
      : cache_(cache), neighbours_(neighbours), hooks_(std::move(hooks)), pacer_(bytes_per_second) {}

  // The handover service.
  std::string Answer(const std::string& request_bytes);
  // From now on it takes nothing from others.
  void Close() { closed_ = true; }

  // Up to a bound, the hottest entries that are `wanted`, in that order.
  std::vector<pb::Entry> List(const std::function<bool(placement::Key, cache::Heat)>& wanted) const;
  // Those worth making here, of the moves that `givers` workers offer.
  std::vector<Move> Choose(std::vector<Move> offered, size_t givers) const;
  // The same for moves that nothing depends on, as StandbyRoom decides.
  std::vector<Move> ChooseSpare(std::vector<Move> offered);
  // No query reads a standby, so a cache would soon evict it. Call this every few seconds.
  void RenewStandbys();
  bool Has(const pb::Entry& entry) const { return cache_.ContainsOnDisk(entry.name()); }
  bool Wants(const pb::Entry& entry) const;
  // These two wait for their turn, and return the bytes moved.
  uint64_t TakeOut(pb::Entries& entries);
  uint64_t PutIn(const pb::Entries& entries);
  // Brings those that are in use from the disk into memory, so that no query has to.
  void LoadPresent(std::span<const Move> moves, const std::stop_token& stop);

 private:
  // False once memory is full.
  bool Load(const pb::Entry& entry);
  // Moving bytes takes the cores that queries need, so it is better done between their bursts.
  void AwaitLull() const;
  pb::Entries ListFor(const pb::HandoverRequest::List& request) const;
  pb::Entries Accept(const pb::Entries& offer, bool is_standby);
  // Adds their content, and drops those that are not cached or come after the `most` that are.
  void Fill(pb::Entries& entries, int most);
  void Keep(const pb::Entry& entry);
  uint64_t Pace(const pb::Entries& entries);
  void Pack(pb::Entries& entries);
  void Unpack(const pb::Entries& entries);

  cache::DiskCache& cache_;
  const Neighbours& neighbours_;
  const Hooks hooks_;
  std::atomic<bool> closed_ = false;
  std::mutex pacer_mutex_;
  Pacer pacer_;

  struct Standby {
    uint32_t uses = 0;  // At its owner.
    uint64_t bytes = 0;
    Instant offered;
  };
  std::mutex standby_mutex_;
  absl::flat_hash_map<std::string, Standby> standbys_;  // With those that are still to come.
  std::optional<StandbyRoom> standby_room_;             // With those that were chosen since it was counted.
};

}  // namespace varve::worker

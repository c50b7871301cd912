#pragma once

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
  using OnNewFile = std::function<void(const catalog::pb::DataFile&)>;

  // `on_new_file` is called once a writer has given all of a file's chunks.
  Shelf(cache::DiskCache& cache, const Neighbours& neighbours, uint64_t bytes_per_second, OnNewFile on_new_file = {})
      : cache_(cache), neighbours_(neighbours), on_new_file_(std::move(on_new_file)), pacer_(bytes_per_second) {}

  // The handover service.
  std::string Answer(const std::string& request_bytes);
  // From now on it takes nothing from others.
  void Close() { closed_ = true; }

  // Up to a bound, the hottest entries that are `wanted`, in that order.
  std::vector<pb::Entry> List(const std::function<bool(catalog::FileId, cache::Heat)>& wanted) const;
  // Those worth making here, of the moves that `givers` workers offer.
  std::vector<Move> Choose(std::vector<Move> offered, size_t givers) const;
  // The same for moves that nothing depends on, which must not push hot entries out.
  std::vector<Move> ChooseSpare(std::vector<Move> offered);
  bool Has(const pb::Entry& entry) const { return cache_.ContainsOnDisk(entry.name()); }
  // These two wait for their turn, and return the bytes moved.
  uint64_t TakeOut(pb::Entries& entries);
  uint64_t PutIn(const pb::Entries& entries);

 private:
  pb::Entries ListFor(const pb::HandoverRequest::List& request) const;
  pb::Entries Accept(const pb::Entries& offer, bool is_standby);
  // Adds their content, and drops those that are not cached or come after the `most` that are.
  void Fill(pb::Entries& entries, int most);
  uint64_t Pace(const pb::Entries& entries);

  cache::DiskCache& cache_;
  const Neighbours& neighbours_;
  const OnNewFile on_new_file_;
  std::atomic<bool> closed_ = false;
  std::mutex pacer_mutex_;
  Pacer pacer_;
  std::mutex hot_mutex_;
  uint64_t hot_bytes_ = 0;  // With those that were chosen since they were counted.
  Instant hot_counted_at_;
};

}  // namespace varve::worker

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <mutex>
#include <vector>

#include "cache/disk_cache.h"
#include "worker/handover/plan.h"

namespace varve::worker {

using FileSet = absl::flat_hash_set<catalog::FileId>;

// A worker's cache as other workers and its own warming see it: entries to list, to choose among, to take out and to
// put in. They stay in the blocks that they have on the disk. Thread-safe.
class Shelf {
 public:
  // The rest of the worker. Any may be empty.
  struct Hooks {
    // A writer has given all of a file's chunks.
    std::function<void(const catalog::pb::DataFile&, std::vector<catalog::pb::Column> expected)> on_new_file;
    // A file or group that is warm here is getting another owner.
    std::function<void(placement::Key, uint64_t hot_bytes)> on_handed_over;
    // Gives pb::Entries::is_pulling.
    std::function<bool(const pb::HandoverRequest&)> on_offer;
  };

  explicit Shelf(cache::DiskCache& cache, Hooks hooks = {}) : cache_(cache), hooks_(std::move(hooks)) {}

  // The handover service.
  std::string Answer(const std::string& request_bytes);
  // From now on it takes nothing from others.
  void Close() { closed_ = true; }

  // Up to a bound, the hottest entries that are `wanted`, in that order.
  using Filter = std::function<bool(placement::Key, cache::Heat)>;
  std::vector<pb::Entry> List(const Filter& wanted) const;
  // Sums those up, which is far quicker.
  struct Tally {
    int bits_of_uses = 0;  // Of the hottest.
    uint64_t bytes = 0;
  };
  std::map<placement::Key, Tally> TallyByKey(const Filter& wanted) const;
  // Those worth pulling, of the moves that `givers` workers offer.
  std::vector<Move> Choose(std::vector<Move> offered, size_t givers) const;
  // The same for moves that nothing depends on, as StandbyRoom decides.
  std::vector<Move> ChooseSpare(std::vector<Move> offered);
  // The hot ones that it has already, as moves from its own disk.
  std::vector<Move> Present(std::span<const Move> offered) const;
  // No query reads a standby, so a cache would soon evict it. Call this every few seconds.
  void RenewStandbys();
  // These two make room for what queries will read. The first gives the files that have hot entries or standbys, but
  // have not been used since its last call.
  FileSet TakeIdleFiles();
  void Retire(const FileSet& files);
  uint64_t disk_bytes() const { return cache_.disk_bytes(); }
  bool Has(const pb::Entry& entry) const { return cache_.ContainsOnDisk(entry.name()); }
  bool Wants(const pb::Entry& entry) const;
  // Keeps those that come with blocks or content. All get their heat, and those in use go into memory. A standby gets
  // none, so it neither takes memory nor makes the disk seem too small.
  void PutIn(pb::Entries entries, bool are_standbys = false);

 private:
  std::vector<pb::Entry> ListBy(const Filter& wanted,
                                const std::function<uint32_t(std::string_view)>& uses_elsewhere) const;
  pb::Entries ListFor(const pb::HandoverRequest::List& request);
  // Drops the standbys that no longer fit, and renews the others. This needs the lock.
  void CountStandbyRoom();
  // Adds their blocks, and drops those that are not cached or come after the `most` that are.
  pb::Entries TakeOut(pb::Entries entries, int most);

  cache::DiskCache& cache_;
  const Hooks hooks_;
  std::atomic<bool> closed_ = false;

  absl::flat_hash_map<catalog::FileId, uint64_t> uses_by_file_;  // Only TakeIdleFiles has these.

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

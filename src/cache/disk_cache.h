#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <shared_mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/memory/budget.h"
#include "base/time.h"
#include "cache/chunk.h"
#include "cache/direct_reads.h"
#include "cache/entry_folder.h"
#include "cache/eviction_map.h"

namespace varve::cache {

struct DiskCacheOptions {
  std::filesystem::path dir;
  uint64_t capacity_bytes = 0;
  // The hottest entries are also kept in memory, already verified.
  uint64_t memory_bytes = 256 << 20;
  // If set, gives the memory that the process has to spare. The tier grows into that, and yields it on demand.
  std::function<uint64_t()> spare_memory;
  // The cache shrinks to leave this much of the disk free.
  uint64_t spare_disk_bytes = 256 << 20;
  // store::DatabaseId. Entries that were written for another database are never served.
  std::string scope;
};

// Immutable, named byte strings on a local disk: bounded, checksummed, resistant to one-off scans and kept across
// restarts. A name has up to kMaxNameBytes, and must always stand for the same bytes. Whatever happens to the disk
// shows only as misses. Thread-safe.
class DiskCache {
 public:
  explicit DiskCache(const DiskCacheOptions& options);

  // These three do not count as a use. Get may keep what it reads from the disk in memory, and Peek never does.
  std::optional<Chunk> Get(std::string_view name);
  std::optional<Chunk> Peek(std::string_view name);
  // Of an entry that is on the disk only, just the parts that `read` asks for may be valid.
  struct Part : Chunk {
    bool is_whole = true;
  };
  using ReadParts = absl::FunctionRef<void(BlockReader&)>;
  std::optional<Part> GetPart(std::string_view name, Portion portion, ReadParts read);
  // Starts the disk's work for a read that is to come, without waiting for it. Hold the result until that read.
  DirectReads::Ticket ReadAhead(std::string_view name, Portion portion);
  // Counts a use, and says whether it was a reuse: the first use after Put is not. Only reuse keeps an entry.
  bool Touch(std::string_view name, bool joined = false, std::optional<uint64_t> placement_key = {});
  // Keeps it on the disk as if it were in steady use, but counts no use.
  void Renew(std::string_view name);
  // Without a look at the disk, so Get may still miss.
  enum class Tier { kNone, kDisk, kMemory };
  Tier TierOf(std::string_view name) const;
  bool Contains(std::string_view name) const { return TierOf(name) != Tier::kNone; }
  bool ContainsOnDisk(std::string_view name) const;
  Heat HeatOnDisk(std::string_view name) const;
  // Keeps `chunk` if it can.
  void Put(std::string_view name, const Chunk& chunk, Heat heat = {});
  // The same for a miss, but while the disk thrashes it takes only a few of them.
  // One that `awaits_form` counts as being on the disk, but is written only if it is not replaced within seconds.
  // If the miss came as `blocks`, those are written.
  void Offer(std::string_view name, const Chunk& chunk, bool awaits_form = false, const EntryBlocks* blocks = nullptr);
  // Not on the disk.
  void KeepInMemory(std::string_view name, const Chunk& chunk, Heat heat = {});
  // Keeps `chunk` with the heat of `old_name`, and then drops that entry from each tier that took the new one. The disk
  // is left alone unless it has the old entry.
  void Replace(std::string_view old_name, std::string_view name, const Chunk& chunk);
  // The same, but the old entry stays on the disk, as the next to be evicted. Does nothing if there is none.
  void Supersede(std::string_view old_name, std::string_view name, const Chunk& chunk);
  void Erase(std::string_view name);
  // `condemned` must be quick, and must not call the cache.
  void EraseIf(absl::FunctionRef<bool(std::string_view name)> condemned);
  // The same, but the entries only leave memory. On the disk they lose their heat, and are the next to be evicted.
  void DemoteIf(absl::FunctionRef<bool(std::string_view name)> is_outdated);
  // For an entry that was used elsewhere. It goes to the disk only, until it is read.
  void Adopt(std::string_view name, std::string_view content, Heat heat);
  // Gives an entry the heat that it had elsewhere or earlier. One that is in use comes into memory, if there is room.
  void Inherit(std::string_view name, Heat heat);

  // These three move entries between the caches of one database without packing them again. Blocks that are damaged,
  // or are those of another name or database, are neither kept nor unpacked.
  std::optional<EntryBlocks> Export(std::string_view name);
  // As Adopt and Inherit together.
  void Import(std::string_view name, EntryBlocks blocks, Heat heat);
  std::optional<Chunk> Unpack(std::string_view name, const EntryBlocks& blocks) const;

  struct Size {
    uint64_t content_bytes = 0;
    uint64_t disk_bytes = 0;  // What counts against the capacity.
  };
  // The entries on disk. `visit` must be quick, and must not call the cache.
  void ForEach(const std::function<void(std::string_view name, Size, Heat)>& visit) const;
  // Makes the uses so far count half, so that yesterday's favourites do not stay the hottest.
  void Cool();
  // Of each entry that has stayed in memory for a while, drops the system's copy or, if it was not used again, its own.
  // Call it every few seconds. It also writes the chunks whose forms have not come.
  void DropSecondCopies(Instant now);
  // From now on, about so much of the hot entries is read through the system's page cache. The others are read ahead
  // past it, which takes far less CPU than a miss there, and evicts nothing.
  void FitPageCache(uint64_t room_bytes);
  // Frees about so much of the memory that it holds beyond its own, and says how much.
  uint64_t Yield(uint64_t bytes);
  // While the result lives, it yields most of its own memory too.
  std::shared_ptr<void> LendMemory();

  // Whether an entry of this size is small enough for either tier.
  bool Admits(uint64_t bytes) const { return on_disk_.Admits(bytes) || in_memory_.Admits(bytes); }
  // Whether the disk has lately had to evict an entry that was still hot.
  bool IsTooSmall(Instant now) const { return now < too_small_until_.load(); }
  // Whether such an entry has lately been missed, too. Then each new one pushes out another that will be.
  bool IsThrashing(Instant now) const { return now < thrashing_until_.load(); }
  void NoteMiss(std::string_view name);
  uint64_t disk_bytes() const;
  uint64_t memory_bytes() const;
  // Counts the times that entries have left memory.
  uint64_t memory_losses() const { return memory_losses_; }
  // What the memory tier has however busy the worker is. It is about a quarter of the worker's memory.
  uint64_t OwnMemory() const { return std::min(options_.memory_bytes, MostMemory()); }
  uint64_t capacity_bytes() const { return options_.capacity_bytes; }

 private:
  // Where an entry is: one or neither of the first two is set.
  struct Place {
    std::optional<Chunk> in_memory;
    StoredEntryPtr on_disk;
    bool fits_in_memory = false;  // Without evicting, now or soon.
  };

  void Restore();
  Place Locate(std::string_view name) const;
  // `span` is what the read probably takes.
  std::optional<Chunk> ReadDisk(std::string_view name, const StoredEntryPtr& entry, const std::optional<Chunk>& head,
                                StoredSpan span, ReadParts read);
  std::optional<Chunk> ReadWhole(std::string_view name, const StoredEntryPtr& entry);
  void CountRead(StoredEntry& entry, uint64_t bytes);
  // Whether the next read of an entry that is on the disk should bring it into memory.
  bool HasEarnedMemory(const Place& place) const;
  std::optional<Chunk> Promote(std::string_view name, const StoredEntryPtr& entry);
  // In either tier, and so perhaps twice.
  std::vector<std::string> NamesOf(absl::FunctionRef<bool(std::string_view name)> is_wanted) const;
  // Of an entry that was lately read in part.
  std::optional<Chunk> FindHead(const StoredEntry& entry) const;
  // Gives whether the new entry is in each tier that the old one was in.
  bool KeepLike(std::string_view old_name, std::string_view name, const Chunk& chunk);
  void Demote(std::string_view name);
  uint64_t MostMemory() const;
  uint64_t LeastMemory() const;
  // Call it with the lock held.
  uint64_t MemoryLimit() const;
  // Call it with the lock held, and free the result without.
  std::vector<Chunk> ShrinkMemory(uint64_t limit);
  // Null unless the entry was taken. It has yet to be written.
  StoredEntryPtr ListOnDisk(std::string_view name, EntryBlocks blocks, Heat heat);
  void ShrinkDisk(uint64_t limit);
  void Forget(std::string_view name, const StoredEntryPtr& entry, const std::exception& fault);
  void NoteDiskFault(const std::exception& fault);

  const DiskCacheOptions options_;
  std::atomic<uint64_t> disk_faults_ = 0;
  std::atomic<uint64_t> memory_losses_ = 0;
  std::atomic<int> loans_ = 0;
  std::atomic<Instant> too_small_until_ = Instant();
  std::atomic<Instant> thrashing_until_ = Instant();
  std::atomic<uint64_t> cost_since_halving_ = 0;
  DirectReads direct_reads_{options_.memory_bytes / 4};

  mutable std::shared_mutex mutex_;  // Hits share it. Never held during I/O.
  EvictionMap<Chunk> in_memory_;
  EvictionMap<StoredEntryPtr> on_disk_;
  Instant memory_scarce_until_;
  absl::flat_hash_set<uint64_t> hot_victims_;  // The hashes of their names.
  std::deque<std::pair<Instant, std::string>> new_in_memory_;
  EntryFolder folder_;  // Its last writes use what is above.
  memory::Yielder yielder_{std::bind_front(&DiskCache::Yield, this)};
};

}  // namespace varve::cache

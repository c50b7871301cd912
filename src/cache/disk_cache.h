#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <shared_mutex>
#include <string>
#include <string_view>

#include "cache/chunk.h"
#include "cache/entry_folder.h"
#include "cache/eviction_map.h"

namespace varve::cache {

struct DiskCacheOptions {
  std::filesystem::path dir;
  uint64_t capacity_bytes = 0;
  // The hottest entries are also kept in memory, already verified. Never more than `capacity_bytes`.
  uint64_t memory_bytes = 256 << 20;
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

  // Does not count as a use.
  std::optional<Chunk> Get(std::string_view name);
  // Counts a use, and says whether it was a reuse: the first use after Put is not. Only reuse keeps an entry.
  bool Touch(std::string_view name, bool joined = false);
  // Without a look at the disk, so Get may still miss.
  bool Contains(std::string_view name) const;
  bool ContainsOnDisk(std::string_view name) const;
  // Keeps `chunk` if it can.
  void Put(std::string_view name, const Chunk& chunk);
  // The same, but not on the disk.
  void KeepInMemory(std::string_view name, const Chunk& chunk, Heat heat = {});
  // Keeps `chunk` with the heat of `old_name`, and then drops that entry from each tier that took the new one. The disk
  // is left alone unless it has the old entry.
  void Replace(std::string_view old_name, std::string_view name, const Chunk& chunk);
  void Erase(std::string_view name);
  // For an entry that was used elsewhere. It goes to the disk only, until it is read.
  void Adopt(std::string_view name, std::string_view content, Heat heat);

  // The entries on disk. `visit` must be quick, and must not call the cache.
  void ForEach(const std::function<void(std::string_view name, uint64_t bytes, Heat)>& visit) const;
  // Makes the uses so far count half, so that yesterday's favourites do not stay the hottest.
  void Cool();

  // Whether an entry of this size is small enough for the disk.
  bool Admits(uint64_t bytes) const { return on_disk_.Admits(bytes); }
  uint64_t disk_bytes() const;
  uint64_t capacity_bytes() const { return options_.capacity_bytes; }

 private:
  void Restore();
  void KeepOnDisk(std::string_view name, std::string_view content, Heat heat);
  // Evicts until `bytes` more fit, and counts them as being written.
  bool Reserve(uint64_t bytes);
  void ShrinkDisk(uint64_t limit);
  // False if the file had been evicted anyway.
  bool Forget(std::string_view name, EntryFile file);
  void NoteDiskFault(const std::exception& fault);

  const DiskCacheOptions options_;
  const EntryFolder folder_;
  std::atomic<uint64_t> disk_faults_ = 0;

  mutable std::shared_mutex mutex_;  // Hits share it. Never held during I/O.
  EvictionMap<Chunk> in_memory_;
  EvictionMap<EntryFile> on_disk_;
  uint64_t bytes_being_written_ = 0;
};

}  // namespace varve::cache

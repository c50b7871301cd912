#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "cache/entry_blocks.h"
#include "cache/extent.h"

namespace varve::cache {

// Where an entry's stored bytes are. They stay there while this is held.
struct Site {
  ~Site();
  StoredSpan InExtent(StoredSpan part) const { return {span.begin + part.begin, span.begin + part.end}; }

  std::string unwritten;
  std::shared_ptr<Extent> extent;  // Null until they are written.
  StoredSpan span;
  mutable std::atomic<bool> is_removed = false;
};

// One writing of an entry.
struct StoredEntry {
  uint64_t DiskBytes() const { return WholeDiskBlocks(stored_bytes); }

  const uint64_t id;  // New each time, so that nothing that is kept of one writing is taken for the next.
  const uint64_t content_bytes;
  const uint64_t stored_bytes;
  std::atomic<std::shared_ptr<const Site>> site;  // Null once it is removed.
  std::atomic<uint64_t> cost_of_reads = 0;        // These two are for DiskCache.
  std::atomic<Instant> read_at = Instant::min();
};
using StoredEntryPtr = std::shared_ptr<StoredEntry>;

// The cache's files. New entries are added to one extent until that is full. Thread-safe.
class EntryFolder {
 public:
  using OnLost = std::function<void(std::string_view name, const StoredEntryPtr&, const std::exception&)>;

  struct Sizes {
    uint64_t extent_bytes = 0;
    uint64_t most_unwritten_bytes = 0;
  };

  // Files that were written under another `scope` fail their checksums. `on_lost` hears of failed writes.
  EntryFolder(std::filesystem::path dir, std::string_view scope, Sizes sizes, OnLost on_lost);
  ~EntryFolder() { WritePutOff(Instant::max()); }

  // What an earlier process left, the newest first. Throws if the folder fails.
  std::vector<std::pair<std::string, StoredEntryPtr>> List() const;
  // It goes into the checksums of an entry's blocks.
  uint64_t SeedOf(std::string_view name, uint64_t content_bytes) const;
  EntryBlocks Encode(std::string_view name, std::string_view content) const;
  // The caller owes a Write, PutOff or Remove.
  StoredEntryPtr Take(EntryBlocks blocks);
  void Write(std::string_view name, const StoredEntryPtr& entry);
  // For an entry that may soon be removed. It waits for WritePutOff, or until too many bytes do.
  void PutOff(std::string_view name, const StoredEntryPtr& entry);
  void WritePutOff(Instant before);
  void Remove(StoredEntry& entry);
  // With these two, reading throws if the entry is damaged. They are empty if it is removed.
  std::optional<EntryBlocks> ReadBlocks(std::string_view name, const StoredEntry& entry) const;
  std::optional<BlockReader> Open(std::string_view name, const StoredEntry& entry, BlockReader::AtHand at_hand) const;

  // The other extents are read past the page cache.
  void SetShareInPageCache(double share) { share_in_page_cache_ = share; }
  bool IsDirect(const Extent& extent) const { return extent.lot() >= share_in_page_cache_; }
  // Opening a file costs a fifth of reading an entry, so the next reads find it open. But a file that is deleted keeps
  // its room until it is closed.
  void CloseFiles() const;
  // Creates the folder if it is missing, and throws if that fails.
  uint64_t FreeBytes() const;

 private:
  struct Waiting {
    std::string name;
    StoredEntryPtr entry;
    Instant since;
  };

  Chunk ReadStored(const std::shared_ptr<const Site>& site, StoredSpan part) const;
  std::shared_ptr<const Site> Reserve(uint64_t bytes);
  void KeepOpen(std::shared_ptr<const File> file) const;

  const std::filesystem::path dir_;
  const uint64_t scope_hash_;
  const Sizes sizes_;
  const OnLost on_lost_;
  std::atomic<double> share_in_page_cache_ = 1;
  std::atomic<int64_t> unwritten_bytes_ = 0;

  std::mutex filling_mutex_;
  std::shared_ptr<Extent> filling_;
  mutable std::mutex open_mutex_;
  mutable std::deque<std::shared_ptr<const File>> open_;  // The oldest is first.
  std::mutex waiting_mutex_;
  std::deque<Waiting> waiting_;  // Some may have been removed.
};

}  // namespace varve::cache

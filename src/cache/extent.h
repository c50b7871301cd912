#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/files.h"
#include "cache/entry_blocks.h"

namespace varve::cache {

inline constexpr size_t kMaxNameBytes = 100;

// One file of the cache: room for entries that each start at a block of the disk, then a checksummed line for each.
// Nothing is synced or staged. A released entry becomes a hole, and the last one takes the file with it, so nothing is
// ever moved or overwritten. Thread-safe.
class Extent {
 public:
  struct Listed {
    std::string name;
    uint64_t content_bytes = 0;
    StoredSpan span;  // In the file.
    std::shared_ptr<Extent> extent;
    uint64_t line = 0;
  };

  // Throws if it cannot make the file.
  static std::shared_ptr<Extent> Create(const std::filesystem::path& dir, uint64_t room_bytes);
  // The newest first. It removes the files of another format or `seed`, and leaves alone those that are not the
  // cache's.
  static std::vector<Listed> ListAll(const std::filesystem::path& dir, uint64_t seed);

  // The folder may be emptied at any time, and its entries must then be written again.
  static bool HasName(const File& file);

  Extent(std::filesystem::path path, uint64_t room_bytes);

  // Empty if it is full, or its file is gone. The caller owes a Release.
  std::optional<StoredSpan> Reserve(uint64_t bytes);
  // Throws if that fails, and then takes no more entries.
  void Write(uint64_t seed, const Listed& entry, std::string_view stored);
  // In one piece, before reads past the page cache force the entries out one by one.
  void StartWriteBack() const noexcept;

  // A random number from 0 up to 1.
  double lot() const { return lot_; }
  // All who hold the result of one of these share it. The first is null if the file system has no reads past the page
  // cache.
  std::shared_ptr<const File> OpenDirect();
  std::shared_ptr<const File> OpenBuffered();
  // These two throw if the file fails. A direct read passes the page cache by.
  Chunk Read(StoredSpan span, bool is_direct);
  void Advise(StoredSpan span, int advice);
  // When nobody reads the entry any more.
  void Release(StoredSpan span) noexcept;

 private:
  const std::filesystem::path path_;
  const double lot_;
  const uint64_t room_bytes_;
  std::atomic<bool> is_closed_ = false;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  std::map<uint64_t, uint64_t> lines_;  // Of the unreleased entries, by their offsets. Both ascend together.
  uint64_t next_line_ = 0;
  std::weak_ptr<const File> direct_;
  std::weak_ptr<const File> buffered_;
};

}  // namespace varve::cache

#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cache/entry_blocks.h"

namespace varve::cache {

inline constexpr size_t kMaxNameBytes = 100;

// One writing of an entry. The ID is new each time, so that removing an old file can never hit its successor.
struct EntryFile {
  uint64_t id = 0;
  uint64_t content_bytes = 0;
  uint64_t stored_bytes = 0;

  uint64_t DiskBytes() const { return WholeDiskBlocks(stored_bytes); }
};

// The cache's files, one for each entry. Nothing is synced or staged: whatever a crash or the disk does to a file,
// its checksums tell. Thread-safe. Failures throw.
class EntryFolder {
 public:
  // Files that were written under another `scope` fail their checksums.
  EntryFolder(std::filesystem::path dir, std::string_view scope);

  // Reads file names only. It removes the entries of another format, and leaves files that are not the cache's alone.
  std::vector<std::pair<std::string, EntryFile>> List() const;
  // `name` must outlive the result.
  BlockReader Open(std::string_view name, EntryFile file, const BlockReader::AtHand& at_hand) const;
  // Not every file system allows it.
  File OpenPastPageCache(std::string_view name, EntryFile file) const;
  // Has the system read the start of the file and about that portion into its page cache, without waiting for them.
  void ReadAhead(std::string_view name, EntryFile file, Portion portion) const;
  void DropFromPageCache(std::string_view name, EntryFile file) const;
  // Gives what Write stores.
  std::string Encode(std::string_view name, std::string_view content, bool packs) const;
  void Write(std::string_view name, EntryFile file, std::string_view stored) const;
  void Remove(std::string_view name, EntryFile file) const noexcept;
  // Creates the folder if it is missing.
  uint64_t FreeBytes() const;

 private:
  std::string PathOf(std::string_view name, EntryFile file) const;
  uint64_t SeedOf(std::string_view name, uint64_t content_bytes) const;

  const std::filesystem::path dir_;
  const uint64_t scope_hash_;
};

}  // namespace varve::cache

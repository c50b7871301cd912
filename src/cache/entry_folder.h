#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cache/chunk.h"

namespace varve::cache {

inline constexpr size_t kMaxNameBytes = 100;

// One writing of an entry. The ID is new each time, so that removing an old file can never hit its successor.
struct EntryFile {
  uint64_t id = 0;
  uint64_t content_bytes = 0;
  uint64_t stored_bytes = 0;  // Fewer if it is packed.

  uint64_t DiskBytes() const;
};

// The cache's files, one for each entry. Nothing is synced or staged: whatever a crash or the disk does to a file,
// its checksum tells. Thread-safe. Failures throw.
class EntryFolder {
 public:
  // Files that were written under another `scope` fail their checksums.
  EntryFolder(std::filesystem::path dir, std::string_view scope);

  // Reads file names only. Files that are not the cache's are left out, and left alone.
  std::vector<std::pair<std::string, EntryFile>> List() const;
  Chunk Read(std::string_view name, EntryFile file) const;
  void Write(std::string_view name, EntryFile file, std::string_view stored) const;
  void Remove(std::string_view name, EntryFile file) const noexcept;
  // Creates the folder if it is missing.
  uint64_t FreeBytes() const;

 private:
  std::string PathOf(std::string_view name, EntryFile file) const;
  uint64_t Checksum(std::string_view name, EntryFile file, std::string_view stored) const;

  const std::filesystem::path dir_;
  const uint64_t scope_hash_;
};

}  // namespace varve::cache

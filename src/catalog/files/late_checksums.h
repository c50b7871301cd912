#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/ids.h"
#include "store/object_store.h"

// Files of release 0.1.0 have no checksums, and past versions keep them even after compaction. So theirs are recorded
// once, in an object beside each.
namespace varve::catalog {

std::string LateChecksumsKey(FileId file);
// The file that a key holds, or holds the late checksums of.
std::optional<FileId> FileOfKey(std::string_view key);

// One for each block of a file, whatever lies there.
class LateChecksums {
 public:
  // Empty if none are recorded for a file of that size, or if their own object is damaged.
  static std::optional<LateChecksums> Load(store::ObjectStore& store, FileId file, uint64_t file_bytes);
  // Reads the whole file, unless they are recorded already.
  static void Record(store::ObjectStore& store, FileId file, uint64_t file_bytes);

  // The whole blocks that `range` touches.
  store::ByteRange Covering(store::ByteRange range) const;
  // `blocks` are the bytes of such a range.
  bool Match(uint64_t offset, std::string_view blocks) const;
  std::string Encode() const;

 private:
  uint64_t file_bytes_ = 0;
  std::vector<uint64_t> blocks_;
};

}  // namespace varve::catalog

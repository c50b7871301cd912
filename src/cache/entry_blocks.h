#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/files.h"
#include "cache/chunk.h"

// How an entry lies in its file: a table of blocks, then the blocks. Each is packed and checksummed by itself, so a
// reader of a few rows reads and checks only their blocks.
namespace varve::cache {

inline constexpr size_t kEntryBlockBytes = 16 << 10;  // Of content.

// `seed` goes into every checksum.
std::string EncodeBlocks(uint64_t seed, std::string_view content, bool packs);
uint64_t BlockTableBytes(uint64_t content_bytes);

// Checks a private copy of what it reads: mapped bytes could change, or vanish, after the check. Damage throws.
class BlockReader {
 public:
  // From the file, or from all its bytes.
  using Source = std::variant<File, Chunk>;
  BlockReader(Source source, uint64_t seed, uint64_t content_bytes, uint64_t stored_bytes);

  // Of the entry's full size. The parts that were not read are unspecified.
  const Chunk& content() const { return content_; }
  // The range may reach past the end.
  void Read(uint64_t begin, uint64_t end);

 private:
  // Valid until the next call.
  std::string_view ReadStored(uint64_t begin, uint64_t end);
  void Decode(size_t block, std::string_view stored);
  uint64_t StartOf(size_t block) const;

  const Source source_;
  const uint64_t seed_;
  const uint64_t stored_bytes_;
  std::vector<uint64_t> table_;  // Each block's end in the file, and its checksum.
  std::vector<bool> done_;
  std::shared_ptr<char[]> buffer_;
  Chunk content_;
  std::unique_ptr<char[]> stored_;
};

}  // namespace varve::cache

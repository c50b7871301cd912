#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cache/chunk.h"

// How an entry is stored: a table of blocks, then the blocks. Each is packed and checksummed by itself, so a
// reader of a few rows reads and checks only their blocks.
namespace varve::cache {

inline constexpr size_t kEntryBlockBytes = 16 << 10;  // Of content.

inline constexpr uint64_t kDiskBlockBytes = 4096;

inline uint64_t WholeDiskBlocks(uint64_t bytes) {
  return (bytes + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

// Whole blocks at an address that transfers past the page cache accept.
struct BlockBuffer {
  explicit BlockBuffer(size_t bytes);

  std::shared_ptr<char[]> owner;
  char* data;
};

// Roughly which part of an entry, in shares of its size. What a head holds does not count.
struct Portion {
  bool is_whole() const { return from == 0 && to == 1; }

  float from = 0;
  float to = 1;
};

// Of an entry's stored bytes.
struct StoredSpan {
  uint64_t size() const { return end - begin; }
  bool Covers(StoredSpan other) const { return begin <= other.begin && other.end <= end; }

  uint64_t begin = 0;
  uint64_t end = 0;
};

// Not yet checked.
struct StoredBytes : Chunk {
  StoredSpan span() const { return {offset, offset + bytes.size()}; }

  uint64_t offset = 0;
};

// All of an entry's stored bytes. They are the same on every worker of a database, so they travel as they are.
struct EntryBlocks {
  std::string bytes;
  uint64_t content_bytes = 0;
};

// `seed` goes into every checksum.
std::string EncodeBlocks(uint64_t seed, std::string_view content, bool packs);
// Whether every block has its checksum. It unpacks none.
bool AreSound(uint64_t seed, const EntryBlocks& blocks);
uint64_t BlockTableBytes(uint64_t content_bytes);
// Where the blocks of that portion lie. `head` is BlockReader's.
StoredSpan SpanOf(Portion portion, std::string_view head, uint64_t content_bytes, uint64_t stored_bytes);

// Checks a private copy of what it reads: mapped bytes could change, or vanish, after the check. Damage throws.
class BlockReader {
 public:
  // What spares a fetch, as far as it goes.
  struct AtHand {
    std::optional<Chunk> head;
    std::optional<StoredBytes> read_ahead;
  };
  using Fetch = std::function<Chunk(StoredSpan)>;
  BlockReader(Fetch fetch, AtHand at_hand, uint64_t seed, uint64_t content_bytes, uint64_t stored_bytes);
  // From all of the stored bytes.
  BlockReader(const Chunk& stored, uint64_t seed, uint64_t content_bytes)
      : BlockReader(nullptr, {.read_ahead = StoredBytes{stored}}, seed, content_bytes, stored.bytes.size()) {}

  // Of the entry's full size. The parts that were not read are unspecified.
  const Chunk& content() const { return content_; }
  // The range may reach past the end.
  void Read(uint64_t begin, uint64_t end);
  // The table of blocks and what was asked for of the content's start, with which the next part takes one request.
  std::string Head() const;

 private:
  // Valid until the next call.
  std::string_view ReadStored(uint64_t begin, uint64_t end);
  void Decode(size_t block, std::string_view stored);
  uint64_t StartOf(size_t block) const;

  const Fetch fetch_;
  std::optional<StoredBytes> fetched_;
  const uint64_t seed_;
  const uint64_t stored_bytes_;
  std::vector<uint64_t> table_;  // Each block's end, and its checksum.
  std::vector<bool> done_;
  uint64_t start_bytes_ = 0;  // Of the content, which have been asked for or were in the head.
  std::shared_ptr<char[]> buffer_;
  Chunk content_;
};

}  // namespace varve::cache

#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "base/bounded_map.h"
#include "cache/chunk_reader.h"
#include "columns/unit.h"

namespace varve::scan {

// Some rows of a data file. Immutable.
class Positions {
 public:
  explicit Positions(std::vector<uint32_t> ascending);

  bool Contains(uint64_t position) const {
    const uint64_t block = position / kBlockRows;
    return block < blocks_.size() && blocks_[block] && std::ranges::binary_search(all_, position);
  }
  std::span<const uint32_t> all() const { return all_; }
  std::span<const uint32_t> Within(uint64_t first, uint64_t count) const;
  size_t bytes() const { return sizeof *this + all().size_bytes() + blocks_.size() / 8; }

 private:
  static constexpr uint64_t kBlockRows = 8;

  std::vector<uint32_t> all_;
  std::vector<bool> blocks_;  // Whether each has any, which spares most rows the search.
};
using PositionsPtr = std::shared_ptr<const Positions>;

// The rows of a data file that a scan is to see.
struct LiveRows {
  // False only if none of these is.
  bool MayBeWithin(uint64_t first, uint64_t count) const;

  PositionsPtr dead;  // Null for none.
  PositionsPtr only;  // Null for all that are not dead.
};

// With all the rows that its data file stores there.
columns::Unit Unmasked(columns::Unit unit);

// The decoded masks that were used most recently. Masks never change, so none goes stale. Thread-safe.
class Masks {
 public:
  explicit Masks(cache::ChunkReader& chunks)
      : chunks_(chunks), decoded_(std::max(kLeastCapacityBytes, chunks.cache().OwnMemory() / kMemoryDivisor)) {}

  // The entry's deleted rows, or null if it has no mask. Throws XX001 for a damaged one.
  PositionsPtr Get(const catalog::pb::DataFile& entry, const std::shared_ptr<cache::ReadContext>& reads);
  // Heeds `except` too.
  LiveRows LiveRowsOf(const catalog::pb::DataFile& entry, const std::shared_ptr<cache::ReadContext>& reads);
  // Never blocks.
  void Prefetch(const catalog::pb::DataFile& entry, const std::shared_ptr<cache::ReadContext>& reads);

 private:
  static constexpr size_t kLeastCapacityBytes = 96 << 20;  // For 1% of 1.8 billion rows.
  static constexpr size_t kMemoryDivisor = 8;

  cache::ChunkReader& chunks_;
  BoundedMap<catalog::FileId, Positions> decoded_;
};

}  // namespace varve::scan

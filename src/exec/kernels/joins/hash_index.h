#pragma once

#include <memory>
#include <span>
#include <vector>

#include "exec/kernels/batches/batch.h"
#include "exec/kernels/batches/values.h"
#include "exec/kernels/joins/row_mask.h"

namespace varve::exec::kernels {

struct KeyColumn {
  std::shared_ptr<const columns::Column> column;  // Without runs.
  duckdb::LogicalType type;
};

// Reads one column of a key, a batch at a time.
class KeyReader {
 public:
  Keys Read(const columns::Column& column, const duckdb::LogicalType& type, const Integers& rows, size_t count);

 private:
  IntegerRoom room_;
  Integers integers_;
  VectorRoom vector_;
};

// From keys of any kind to the first row that has each. It holds only hashes and rows, and compares a key with the
// table's own columns. No two of the table's keys have one hash. Made on several threads; immutable.
class HashIndex {
 public:
  // Of the `chosen` rows, whose keys have no NULL. Sets `first_rows` as KeyIndex describes them.
  HashIndex(std::vector<KeyColumn> key, const RowMask& chosen, std::span<int32_t> first_rows);

  // Gives -1 for an unknown key, and anything for one with a NULL.
  void Find(std::span<const Keys> key, size_t count, int64_t* rows) const;
  size_t bytes() const { return capacity_ * sizeof(Slot); }

 private:
  struct [[gnu::packed]] Slot {
    uint64_t hash = 0;
    int32_t row = -1;
  };

  size_t HomeOf(uint64_t hash) const { return static_cast<unsigned __int128>(hash) * capacity_ >> 64; }
  // The first slot from `at` up to `end` that is empty or has `hash`, or else `end`.
  size_t Seek(uint64_t hash, size_t at, size_t end) const;
  Slot& SlotOf(uint64_t hash) const;
  void Hash(std::span<const Keys> key, size_t count, int64_t* hashes) const;
  // Sets those of `rows` to -1 whose keys are not the given ones.
  void Compare(std::span<const Keys> key, size_t count, int64_t* rows) const;
  // Calls `work(key, rows, scratch)` for batches of the chosen rows, on several threads.
  void ForEachBatch(const RowMask& chosen, const auto& work) const;
  void Fill(const RowMask& chosen, std::span<int32_t> first_rows);
  bool ConfusesKeys(const RowMask& chosen, std::span<const int32_t> first_rows) const;

  std::vector<KeyColumn> key_;
  bool hashes_are_exact_ = false;
  uint64_t seed_ = 0;
  size_t capacity_ = 0;
  std::shared_ptr<Slot[]> slots_;  // Linear probing.
};

}  // namespace varve::exec::kernels

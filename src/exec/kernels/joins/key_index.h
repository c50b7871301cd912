#pragma once

#include <optional>
#include <span>
#include <vector>

#include "exec/kernels/joins/hash_index.h"

namespace varve::exec::kernels {

// Finds the rows of a table by their keys. Immutable, so threads and queries share it.
class KeyIndex {
 public:
  // Of the `chosen` rows, out of `rows`. With no columns, all rows have the same key. If it `may_reorder`, and the keys
  // are distinct integers with few gaps, it is the index of the table with each row at the place of its key.
  KeyIndex(std::vector<KeyColumn> key, uint32_t rows, RowMask chosen, bool may_reorder);

  // Of a table whose keys count up.
  KeyIndex(int64_t first_key, uint32_t rows);

  // Roughly.
  static size_t BytesToMake(std::span<const KeyColumn> key, uint32_t rows);
  // For each integer from the least of `key` to the greatest, the first chosen row that has it, or -1.
  static std::vector<int32_t> RowsByKey(const columns::Column& key, const RowMask& chosen);

  // Gives the first row that has each key, or -1. Says whether it may have given -1.
  bool Find(std::span<const Keys> key, size_t count, Buffer& scratch, int64_t* rows) const;

  // Rows with a NULL in their key, and those not chosen, do not count.
  bool is_unique() const { return first_rows_.empty(); }
  // Unless it is unique: for each row, the first with the same key, or -1 if it does not count.
  const std::vector<int32_t>& first_rows() const { return first_rows_; }
  // Its key is one integer from a range not much larger than the table.
  bool is_dense() const { return !hashed_; }
  // Each row's key is first_key() plus its number.
  bool counts_up() const { return is_dense() && rows_by_key_.empty(); }
  int64_t first_key() const { return min_; }
  // If it is dense, the keys lie among so many integers from the first on.
  uint64_t span() const { return span_; }
  // The table's columns must be put in the order of RowsByKey.
  bool reorders() const { return reorders_; }
  // With the gaps, if it reorders.
  uint32_t rows() const { return rows_; }
  // If there are gaps, the other rows. Find gives gaps too.
  const std::optional<RowMask>& present() const { return present_; }
  // No other index of this process has it.
  uint64_t serial() const { return serial_; }
  size_t bytes() const;

 private:
  void FindValid(const Integers& keys, size_t count, Buffer& scratch, int64_t* rows) const;
  void IndexDensely(const columns::Column& key, const RowMask& chosen, bool may_reorder);

  const uint64_t serial_;
  uint32_t rows_;
  std::optional<HashIndex> hashed_;
  int64_t min_ = 0;
  uint64_t span_ = 0;
  std::vector<int32_t> rows_by_key_;  // By key - min_. It ends in -1, and padding.
  std::vector<int32_t> first_rows_;
  bool reorders_ = false;
  std::optional<RowMask> present_;
};

}  // namespace varve::exec::kernels

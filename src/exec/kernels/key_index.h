#pragma once

#include <deque>
#include <span>
#include <vector>

#include "columns/column.h"
#include "exec/kernels/row_mask.h"
#include "exec/kernels/value_ids.h"

namespace varve::exec::kernels {

// Finds the rows of a table by their keys. Immutable, so threads and queries share it.
class KeyIndex {
 public:
  struct KeyColumn {
    const columns::Column* column = nullptr;
    duckdb::LogicalType type;
  };

  // Of the `chosen` rows, out of `rows`. With no columns, all rows have the same key.
  KeyIndex(std::span<const KeyColumn> key, uint32_t rows, const RowMask& chosen);

  // Gives the first row that has each key, or -1. Says whether it may have given -1.
  bool Find(std::span<const Keys> key, size_t count, Buffer& scratch, int64_t* rows) const;

  // Rows with a NULL in their key, and those not chosen, do not count.
  bool is_unique() const { return first_rows_.empty(); }
  // Unless it is unique: for each row, the first with the same key, or -1 if it does not count.
  const std::vector<int32_t>& first_rows() const { return first_rows_; }
  // Its key is one integer from a range not much larger than the table.
  bool is_dense() const { return dense_; }
  // Each row's key is that of the first, plus its number.
  bool counts_up() const { return dense_ && rows_are_ids_; }
  size_t bytes() const;

 private:
  // Numbers the keys, with `number(ids, keys, out)` for each part and then for each pair of a prefix and a part.
  static void NumberKeys(auto& levels, std::span<const Keys> key, size_t count, Buffer& scratch, int64_t* out,
                         const auto& number);

  bool dense_ = false;
  bool rows_are_ids_ = false;
  int64_t min_ = 0;
  uint64_t span_ = 0;
  std::deque<ValueIds> levels_;
  // By key - min_ or by the key's ID. It ends in -1, and padding. Empty if those are the rows.
  std::vector<int32_t> rows_by_key_;
  std::vector<int32_t> first_rows_;
};

}  // namespace varve::exec::kernels

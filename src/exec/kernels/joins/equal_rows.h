#pragma once

#include <vector>

#include "exec/kernels/joins/row_mask.h"

namespace varve::exec::kernels {

// For each row of a whole column of plain texts, the first that has the same bytes. That row can stand for the text.
class EqualRows {
 public:
  // If there are `present` rows, the others are never asked for.
  EqualRows(const columns::Column& texts, const std::optional<RowMask>& present);

  static size_t BytesToMake(size_t rows);

  // No text is NULL or comes twice.
  bool is_distinct() const { return first_.empty(); }
  // Unless it is distinct. Padded.
  const std::vector<int32_t>& first() const { return first_; }
  size_t bytes() const { return first_.size() * sizeof(int32_t); }

 private:
  std::vector<int32_t> first_;
};

}  // namespace varve::exec::kernels

#pragma once

#include <vector>

#include "columns/column.h"
#include "exec/kernels/simd/simd.h"

namespace varve::exec::kernels {

// The rows that have each code of a joined table's column, so that a filter need not read the column: as bitmaps if
// the codes are few, else as lists. Immutable.
class ValueIndex {
 public:
  // Whether it is likely to beat reading the column.
  static bool Suits(const columns::Column& column, const simd::CodeTest& test);

  explicit ValueIndex(const columns::Column& column);

  // Clears the bits of the rows whose codes fail.
  void Keep(const simd::CodeTest& test, std::span<uint64_t> mask) const;
  size_t bytes() const {
    return bitmaps_.size() * sizeof(uint64_t) + (starts_.size() + rows_.size()) * sizeof(uint32_t);
  }

 private:
  std::vector<uint64_t> bitmaps_;  // One after another.
  std::vector<uint32_t> starts_;   // Of each code's rows.
  std::vector<uint32_t> rows_;
};

}  // namespace varve::exec::kernels

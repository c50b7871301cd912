#pragma once

#include <duckdb/common/vector_size.hpp>

#include <array>
#include <cstdint>
#include <vector>

#include "columns/column.h"
#include "columns/decode.h"
#include "columns/range_set.h"

namespace varve::columns {

// A bit for each row of a vector.
using RowBits = std::array<uint64_t, STANDARD_VECTOR_SIZE / 64>;

// Finds the rows of a column whose codes are in a set, without decoding them: by zone, by run, and then by row.
class CodeFilter {
 public:
  // `column` must outlive the filter.
  CodeFilter(const Column& column, CodeSet codes);

  // The start of the first zone, from the one at `row`, in which a row may pass.
  uint32_t SkipZones(uint32_t row) const;
  // Clears the bits of rows that fail, of `count` from `first`. It may leave some for Refine.
  void Narrow(uint32_t first, uint32_t count, RowBits& bits) const;
  bool needs_refining() const {
    return codes_.ranges.size() * column_.width > kMostMarkedBytes && column_.run_ends.empty();
  }
  // Lists the offsets of the rows that pass, and counts them. `out` may be `rows.offsets`.
  uint32_t Refine(Rows rows, uint32_t* out) const;
  // Both steps.
  RowBits Passing(uint32_t first, uint32_t count) const;

 private:
  // Each range takes a pass over the codes. This bounds their bytes for one row.
  static constexpr size_t kMostMarkedBytes = 32;

  RowBits LookUpEach(uint32_t first, uint32_t count) const;
  void MarkZone(uint32_t first, uint32_t count, uint64_t* bits) const;
  void MarkRuns(uint32_t first, uint32_t count, uint64_t* bits) const;

  const Column& column_;
  const CodeSet codes_;
  std::vector<uint64_t> table_;  // A bit for each code from the least in the set, if that is not too many.
};

}  // namespace varve::columns

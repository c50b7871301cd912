#include "exec/kernels/joins/value_index.h"

#include <numeric>

#include "exec/kernels/batches/in_blocks.h"
#include "exec/kernels/joins/row_mask.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;

constexpr uint32_t kLeastRows = 1 << 14;
constexpr uint64_t kMostBitmaps = 32;
constexpr uint64_t kMostBitmapsRead = 4;
constexpr uint64_t kRowsPerList = 16;
// Setting a listed row's bit costs about as much as testing this many rows.
constexpr uint64_t kCodesPerListRead = 32;

std::vector<uint64_t> PassingCodes(const simd::CodeTest& test) {
  std::vector<uint64_t> codes;
  for (uint64_t code = test.low; code <= test.high; ++code) {
    if (test.Passes(code)) codes.push_back(code);
  }
  return codes;
}

}  // namespace

bool ValueIndex::Suits(const Column& column, const simd::CodeTest& test) {
  if (column.is_constant() || column.rows < kLeastRows || column.max_code >= column.rows / kRowsPerList) return false;
  const uint64_t codes = column.max_code + 1;
  return PassingCodes(test).size() <= (codes <= kMostBitmaps ? kMostBitmapsRead : codes / kCodesPerListRead);
}

ValueIndex::ValueIndex(const Column& column) {
  const uint64_t codes = column.max_code + 1;
  if (codes <= kMostBitmaps) {
    const size_t words = (column.rows + 63) / 64;
    bitmaps_.resize(codes * words);
    InBlocks(column.rows, [&](size_t begin, size_t end) {
      for (uint64_t code = 0; code < codes; ++code) {
        uint64_t* bits = &bitmaps_[code * words];
        FillBits(bits, begin, end, true);
        simd::KeepPassing({column.data, column.width}, {code, code}, bits, begin / 64, (end + 63) / 64);
      }
    });
    return;
  }
  starts_.resize(codes + 2);
  for (uint32_t row = 0; row < column.rows; ++row) ++starts_[column.StoredCode(row) + 2];
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  rows_.resize(column.rows);
  for (uint32_t row = 0; row < column.rows; ++row) rows_[starts_[column.StoredCode(row) + 1]++] = row;
}

void ValueIndex::Keep(const simd::CodeTest& test, std::span<uint64_t> mask) const {
  const std::vector<uint64_t> codes = PassingCodes(test);
  if (!bitmaps_.empty()) {
    for (size_t word = 0; word < mask.size(); ++word) {
      uint64_t any = 0;
      for (const uint64_t code : codes) any |= bitmaps_[code * mask.size() + word];
      mask[word] &= any;
    }
    return;
  }
  std::vector<uint32_t> kept;
  for (const uint64_t code : codes) {
    std::copy_if(rows_.begin() + starts_[code], rows_.begin() + starts_[code + 1], std::back_inserter(kept),
                 [&](uint32_t row) { return (mask[row / 64] >> row % 64 & 1) != 0; });
  }
  std::ranges::fill(mask, 0);
  for (const uint32_t row : kept) mask[row / 64] |= uint64_t{1} << row % 64;
}

}  // namespace varve::exec::kernels

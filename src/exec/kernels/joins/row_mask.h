#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "columns/column.h"
#include "columns/part.h"
#include "exec/kernels/simd/screen.h"
#include "exec/kernels/simd/simd.h"

namespace varve::exec::kernels {

// Some integers, which are values or codes.
struct IntegerBits {
  // Those whose bit is set, counting from `first`. It points into `bits`.
  static IntegerBits Of(std::span<const uint64_t> bits, int64_t first);

  int64_t low = 0;
  int64_t high = -1;
  // If not empty, only those of the range that have a bit here, where `low` has the bit `first_bit`.
  std::span<const uint64_t> bits;
  uint64_t first_bit = 0;
};

// The codes of one column that pass. It points into the IntegerBits that it was made from.
struct CodeChoice {
  std::optional<simd::CodeTest> test;  // Empty if none does.
  bool has_null = false;
};

// For `codes` that are codes already.
CodeChoice ChooseCodes(const IntegerBits& codes);
// For a column of offsets. Empty if the bits do not line up with its codes.
std::optional<CodeChoice> ChooseValues(const IntegerBits& values, const columns::Column& column);

// Sets or clears the bits from `begin` up to `end`.
void FillBits(uint64_t* bits, uint64_t begin, uint64_t end, bool value);

class ValueIndex;

// A bit for each row of a row group or a table.
class RowMask {
 public:
  void Reset(uint32_t rows, bool selected);
  // Counts the rows that it selects.
  size_t Reset(uint32_t rows, std::span<const columns::RowRange> selected);
  // Keeps the rows that have a chosen code. It looks at the column's bounds, then `index` if there is one, or else
  // zones or runs, then rows.
  void Keep(const columns::Column& column, const CodeChoice& choice, const ValueIndex* index = nullptr);
  void KeepReals(const columns::Column& column, const simd::RealRange& range);
  // For a column of offsets whose step is 1, without runs. It keeps some rows that the screen lacks, too.
  void KeepScreened(const columns::Column& column, const simd::Screen& screen) {
    screen.Keep({column.data, column.width}, column.base, words_.data(), column.rows);
  }
  void KeepValid(const columns::Column& column);
  // Keeps the rows from `begin` up to `end`.
  void KeepBetween(uint64_t begin, uint64_t end);
  void Remove(const RowMask& other) { Remove(other.words_); }
  void Remove(std::span<const uint64_t> words);
  void RemoveIf(uint32_t row, bool removes) { words_[row / 64] &= ~(uint64_t{removes} << (row % 64)); }
  void Add(uint32_t row) { words_[row / 64] |= uint64_t{1} << (row % 64); }

  bool Has(uint32_t row) const { return (words_[row / 64] >> (row % 64) & 1) != 0; }
  size_t Count() const { return simd::CountBits(words_.data(), words_.size()); }
  const std::vector<uint64_t>& words() const { return words_; }

  template <typename Visit>
  void ForEach(const Visit& visit) const {
    for (size_t word = 0; word < words_.size(); ++word) {
      for (uint64_t bits = words_[word]; bits != 0; bits &= bits - 1) visit(word * 64 + std::countr_zero(bits));
    }
  }
  void KeepIf(const auto& passes) {
    for (size_t word = 0; word < words_.size(); ++word) {
      uint64_t kept = 0;
      if (words_[word] == UINT64_MAX) {
#pragma GCC unroll 8
        for (size_t bit = 0; bit < 64; ++bit) kept |= uint64_t{passes(word * 64 + bit)} << bit;
        words_[word] = kept;
        continue;
      }
      for (uint64_t bits = words_[word]; bits != 0; bits &= bits - 1) {
        kept |= uint64_t{passes(word * 64 + std::countr_zero(bits))} << std::countr_zero(bits);
      }
      words_[word] = kept;
    }
  }

 private:
  void KeepCodes(const columns::Column& column, const std::optional<simd::CodeTest>& test, const ValueIndex* index);
  void KeepRuns(const columns::Column& column, const simd::CodeTest& test);
  void KeepZones(const columns::Column& column, const simd::CodeTest& test);

  std::vector<uint64_t> words_;
};

}  // namespace varve::exec::kernels

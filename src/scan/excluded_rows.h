#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace varve::scan {

// The rows of a unit that nothing above the scanner may see. They are numbered as its columns have them.
class ExcludedRows {
 public:
  void Reset(uint32_t rows) {
    rows_ = rows;
    words_.clear();
  }

  void Add(uint32_t row) {
    if (words_.empty()) words_.resize((rows_ + 63) / 64);
    words_[row / 64] |= uint64_t{1} << (row % 64);
  }

  void AddRange(uint32_t first, uint32_t end) {
    if (first < end) Add(first);
    for (; first < end; first = (first / 64 + 1) * 64) {
      const uint64_t below_end = end / 64 == first / 64 ? (uint64_t{1} << (end % 64)) - 1 : ~uint64_t{0};
      words_[first / 64] |= (~uint64_t{0} << (first % 64)) & below_end;
    }
  }

  // In these two, the numbers ascend, and the unit's first row has `first`. This one passes over the rows that the unit
  // lacks.
  void AddAll(std::span<const uint32_t> numbers, uint64_t first) {
    const auto end = std::ranges::lower_bound(numbers, first + rows_);
    for (auto number = std::ranges::lower_bound(numbers, first); number != end; ++number) Add(*number - first);
  }

  void AddAllBut(std::span<const uint32_t> numbers, uint64_t first) {
    std::vector<uint64_t> others((rows_ + 63) / 64, ~uint64_t{0});
    for (const uint64_t number : numbers) others[(number - first) / 64] ^= uint64_t{1} << ((number - first) % 64);
    AddWords(std::move(others));
  }

  // They have a bit for each row.
  void AddWords(std::vector<uint64_t> more) {
    if (rows_ % 64 != 0) more.back() &= (uint64_t{1} << rows_ % 64) - 1;
    for (size_t word = 0; word < words_.size(); ++word) more[word] |= words_[word];
    words_ = std::move(more);
  }

  // A bit for each row. Empty if none is excluded.
  std::span<const uint64_t> words() const { return words_; }

 private:
  uint32_t rows_ = 0;
  std::vector<uint64_t> words_;
};

}  // namespace varve::scan

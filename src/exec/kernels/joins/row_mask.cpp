#include "exec/kernels/joins/row_mask.h"

#include <algorithm>
#include <bit>

#include "columns/integers.h"
#include "exec/kernels/joins/value_index.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;

constexpr uint64_t kAllBits = ~uint64_t{0};
constexpr size_t kZoneWords = columns::kZoneRows / 64;

// The values from `low` on have the bits of `set`.
simd::CodeTest TestFrom(const IntegerBits& set, int64_t low, uint64_t low_code, uint64_t high_code) {
  if (set.bits.empty()) return {low_code, high_code};
  const uint64_t bit = set.first_bit + (low - set.low);
  return {low_code, high_code, reinterpret_cast<const uint32_t*>(set.bits.data()) + bit / 32,
          static_cast<uint32_t>(bit % 32)};
}

}  // namespace

IntegerBits IntegerBits::Of(std::span<const uint64_t> bits, int64_t first) {
  while (!bits.empty() && bits.back() == 0) bits = bits.first(bits.size() - 1);
  if (bits.empty()) return {};
  const size_t first_word = std::ranges::find_if(bits, std::identity()) - bits.begin();
  const uint64_t low = first_word * 64 + std::countr_zero(bits[first_word]);
  const uint64_t high = bits.size() * 64 - 1 - std::countl_zero(bits.back());
  if (simd::CountBits(bits.data(), bits.size()) == high - low + 1) bits = {};
  return {first + static_cast<int64_t>(low), first + static_cast<int64_t>(high), bits, low};
}

CodeChoice ChooseCodes(const IntegerBits& codes) {
  if (codes.low > codes.high) return {};
  return {TestFrom(codes, codes.low, codes.low, codes.high)};
}

std::optional<CodeChoice> ChooseValues(const IntegerBits& values, const Column& column) {
  const int64_t low = std::max(values.low, column.min());
  const int64_t high = std::min(values.high, column.max());
  if (low > high) return CodeChoice();
  if (!values.bits.empty() && column.step != 1) return std::nullopt;
  const uint64_t below = static_cast<uint64_t>(low) - static_cast<uint64_t>(column.base);
  const uint64_t low_code = below / column.step + (below % column.step != 0 ? 1 : 0);
  const uint64_t high_code = (static_cast<uint64_t>(high) - static_cast<uint64_t>(column.base)) / column.step;
  if (low_code > high_code) return CodeChoice();
  return CodeChoice{TestFrom(values, low, low_code, high_code)};
}

void FillBits(uint64_t* bits, uint64_t begin, uint64_t end, bool value) {
  if (begin >= end) return;
  const auto fill = [&](uint64_t word, uint64_t part) { bits[word] = value ? bits[word] | part : bits[word] & ~part; };
  const uint64_t first = begin / 64;
  const uint64_t last = (end - 1) / 64;
  const uint64_t head = kAllBits << (begin % 64);
  const uint64_t tail = kAllBits >> (63 - (end - 1) % 64);
  if (first == last) return fill(first, head & tail);
  fill(first, head);
  std::fill(bits + first + 1, bits + last, value ? kAllBits : 0);
  fill(last, tail);
}

void RowMask::Reset(uint32_t rows, bool selected) {
  words_.assign((rows + 63) / 64, selected ? kAllBits : 0);
  FillBits(words_.data(), rows, words_.size() * 64, false);
}

size_t RowMask::Reset(uint32_t rows, std::span<const columns::RowRange> selected) {
  Reset(rows, false);
  size_t count = 0;
  for (const columns::RowRange range : selected) {
    FillBits(words_.data(), range.first, range.end, true);
    count += range.count();
  }
  return count;
}

void RowMask::Remove(std::span<const uint64_t> words) {
  for (size_t word = 0; word < words.size(); ++word) words_[word] &= ~words[word];
}

void RowMask::KeepValid(const Column& column) {
  for (size_t word = 0; column.validity != nullptr && word < words_.size(); ++word)
    words_[word] &= column.validity[word];
}

void RowMask::KeepReals(const Column& column, const simd::RealRange& range) {
  KeepValid(column);
  simd::KeepReals({column.data, column.width}, range, words_.data(), words_.size());
}

void RowMask::KeepBetween(uint64_t begin, uint64_t end) {
  FillBits(words_.data(), 0, begin, false);
  FillBits(words_.data(), end, words_.size() * 64, false);
}

void RowMask::Keep(const Column& column, const CodeChoice& choice, const ValueIndex* index) {
  const std::vector<uint64_t> before = choice.has_null && column.validity != nullptr ? words_ : std::vector<uint64_t>();
  KeepValid(column);
  KeepCodes(column, choice.test, index);
  for (size_t word = 0; word < before.size(); ++word) words_[word] |= before[word] & ~column.validity[word];
}

void RowMask::KeepCodes(const Column& column, const std::optional<simd::CodeTest>& test, const ValueIndex* index) {
  if (!test || (column.width == 0 && !test->Passes(0))) {
    std::ranges::fill(words_, 0);
  } else if (column.width == 0 || (test->is_range() && test->low == 0 && test->high >= column.max_code)) {
    return;
  } else if (index != nullptr) {
    index->Keep(*test, words_);
  } else if (column.run_ends.empty()) {
    KeepZones(column, *test);
  } else {
    KeepRuns(column, *test);
  }
}

void RowMask::KeepRuns(const Column& column, const simd::CodeTest& test) {
  uint32_t kept_until = 0;
  columns::WithUnsigned(column.width, [&]<typename Code>(Code) {
    for (size_t run = 0; run < column.run_ends.size(); ++run) {
      if (!test.Passes(column.data_as<Code>()[run])) continue;
      FillBits(words_.data(), kept_until, run == 0 ? 0 : column.run_ends[run - 1], false);
      kept_until = column.run_ends[run];
    }
  });
  FillBits(words_.data(), kept_until, column.rows, false);
}

void RowMask::KeepZones(const Column& column, const simd::CodeTest& test) {
  const simd::Codes codes{column.data, column.width};
  size_t tested_from = 0;
  for (size_t zone = 0; zone < column.zones.size(); ++zone) {
    const columns::Zone& bounds = column.zones[zone];
    const size_t begin = zone * kZoneWords;
    const auto own = std::span(words_).subspan(begin, std::min(kZoneWords, words_.size() - begin));
    const bool is_empty = own[0] == 0 && std::ranges::fold_left(own, uint64_t{0}, std::bit_or()) == 0;
    const bool none = is_empty || bounds.min_code > test.high || bounds.max_code < test.low;
    const bool all = !none && test.is_range() && bounds.min_code >= test.low && bounds.max_code <= test.high;
    if (!none && !all) continue;
    if (tested_from < begin) simd::KeepPassing(codes, test, words_.data(), tested_from, begin);
    tested_from = begin + own.size();
    if (none) std::ranges::fill(own, 0);
  }
  simd::KeepPassing(codes, test, words_.data(), tested_from, words_.size());
}

}  // namespace varve::exec::kernels

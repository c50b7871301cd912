#pragma once

#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "exec/kernels/batches/batch.h"

namespace varve::exec::kernels {

// Pairs of small natural numbers, each once: a bitmap for each group if that is repaid, and else a list that is sorted
// when it is read.
class PairSet {
 public:
  // No value will reach the limit, unless that is 0.
  explicit PairSet(uint64_t limit = 0) : limit_(limit), is_limit_final_(limit != 0) {}

  // The values lie within the bounds, and there is one at least.
  void Add(const simd::Groups& groups, const int64_t* values, simd::Bounds bounds, size_t count);
  // Returns whether so many more pairs within those bounds repay bitmaps. If so, the caller sets their bits in WordsOf.
  bool ExpectInBitmaps(int64_t max_group, simd::Bounds bounds, size_t count);
  uint64_t* WordsOf(size_t group) { return &bitmaps_[group * words_]; }
  int64_t first_in_words() const { return static_cast<int64_t>(first_word_ * 64); }
  // `numbers` gives the value here of each of the other's, unless it is empty.
  void Absorb(PairSet& other, std::span<const int64_t> groups, std::span<const int64_t> numbers);

  // Before any of the rest. It drops the value `ignored`.
  void Close(size_t groups, std::optional<int64_t> ignored);
  uint64_t CountOf(size_t group) const;
  // Empty unless it has bitmaps that begin at 0.
  std::span<const uint64_t> BitmapOf(size_t group) const {
    return WindowOf(group).first(first_word_ == 0 ? words_ : 0);
  }
  // They ascend, and are valid until the next call.
  std::span<const uint32_t> ValuesOf(size_t group);

  size_t bytes() const;

 private:
  std::span<const uint64_t> WindowOf(size_t group) const { return std::span(bitmaps_).subspan(group * words_, words_); }
  // Returns the first word and the number of words that a bitmap should have for the values so far.
  std::pair<size_t, size_t> FitWindow() const;
  // Makes room for those, in the form that suits them.
  void Cover(int64_t max_group, simd::Bounds bounds, size_t more);
  void Insert(const int64_t* groups, const int64_t* values, size_t count);
  void ForEachBatch(const auto& visit);
  void RemoveRepeats();

  size_t groups_ = 0;
  uint64_t limit_;
  const bool is_limit_final_;
  simd::Bounds seen_{INT64_MAX, 0};  // Rising numbers, such as those of a month's orders, need only short bitmaps.
  uint64_t added_ = 0;
  int batches_until_look_ = 0;  // For pairs that repeat their neighbour.
  Buffer groups_left_, values_left_;

  size_t words_ = 0;       // In each bitmap; 0 while it has none.
  size_t first_word_ = 0;  // Each bitmap leaves out so many.
  std::vector<uint64_t> bitmaps_;
  int value_bits_ = 0;  // A listed pair is its group above so many bits for its value.
  std::variant<std::vector<uint32_t>, std::vector<uint64_t>> pairs_;
  size_t sorted_ = 0;           // So many pairs were left by the last sort.
  std::vector<size_t> starts_;  // Of each group's pairs.
  std::vector<uint32_t> listed_;
};

}  // namespace varve::exec::kernels

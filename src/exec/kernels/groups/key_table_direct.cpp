// The layout of a KeyTable in which a tuple's word is its number.

#include <algorithm>
#include <ranges>

#include "columns/integers.h"
#include "exec/kernels/groups/key_table.h"

namespace varve::exec::kernels {
namespace {

using columns::Int128;

// So many groups are summed in registers, if their numbers lie together.
constexpr size_t kFewGroups = 8;
// Other row groups have somewhat other bounds for a key of more values.
constexpr int64_t kMostValuesWithoutSlack = 1024;
constexpr int kSlackShift = 6;

bool AreFewAndFarApart(const int64_t* words, size_t count) {
  std::vector<int64_t> few;
  for (size_t i = 0; i < count && few.size() <= kFewGroups; ++i) {
    if (!std::ranges::contains(few, words[i])) few.push_back(words[i]);
  }
  const auto [least, greatest] = std::ranges::minmax(few);
  return few.size() <= kFewGroups && Int128{greatest} - least >= kFewGroups;
}

}  // namespace

bool KeyTable::TryDirect(std::span<const Integers> keys, size_t count) {
  if (most_direct_words_ == 0 || count == 0) return false;
  Cover(keys);
  for (Column& column : columns_) {
    const Int128 span = Int128{column.high} - column.low;
    const Int128 slack = span > kMostValuesWithoutSlack ? span >> kSlackShift : 0;
    column.low = static_cast<int64_t>(std::max<Int128>(column.low - slack, INT64_MIN));
    column.high = static_cast<int64_t>(std::min<Int128>(column.high + slack, INT64_MAX));
  }
  CountWords();
  if (words_ > most_direct_words_ || AreFewAndFarApart(Pack(keys, count), count)) return false;
  layout_ = Layout::kDirect;
  outside_ = std::make_unique<KeyTable>(columns_.size());
  outside_rooms_.resize(columns_.size());
  return true;
}

const int64_t* KeyTable::AssignDirectly(std::span<const Integers> keys, size_t count) {
  bool all_lie_within = true;
  bool none_does = false;
  for (auto [column, key] : std::views::zip(columns_, keys)) {
    column.Note(key);
    all_lie_within &= key.min >= column.low && key.max <= column.high && (key.nulls == nullptr || column.has_nulls);
    none_does |= key.nulls == nullptr && (key.min > column.high || key.max < column.low);
  }
  if (none_does) {
    simd::Scale(outside_->Assign(keys, count), 1, static_cast<int64_t>(words_), count, ids_.get());
    return ids_.get();
  }
  const int64_t* words = Pack(keys, count);
  if (all_lie_within && first_word_ == 0) return words;
  simd::Scale(words, 1, static_cast<int64_t>(0 - first_word_), count, ids_.get());
  if (!all_lie_within) AssignOutside(keys, count);
  return ids_.get();
}

void KeyTable::AssignOutside(std::span<const Integers> keys, size_t count) {
  int64_t* is_outside = misses_.Fill(0, count);
  for (const auto [column, key] : std::views::zip(columns_, keys)) {
    int64_t* flags = scratch_.get();
    simd::Offsets(key.values, column.low, static_cast<uint64_t>(column.high - column.low) + 1, -1, count, flags);
    simd::Apply(simd::Operation::kLess, flags, Repeated<0>(), count, flags);
    if (key.nulls != nullptr)
      simd::Choose(key.nulls, column.has_nulls ? Repeated<0>() : Repeated<1>(), flags, count, flags);
    simd::Apply(simd::Operation::kOr, is_outside, flags, count, is_outside);
  }
  int64_t* rows = new_rows_.get();
  const size_t outside = simd::ListFlags(is_outside, 1, count, rows);
  if (outside == 0) return;
  std::vector<Integers> theirs(keys.begin(), keys.end());
  for (auto [key, room] : std::views::zip(theirs, outside_rooms_)) {
    simd::LookUp(std::exchange(key.values, room.values.get()), kBatchRows, rows, outside, room.values.get());
    if (key.nulls != nullptr)
      simd::LookUp(std::exchange(key.nulls, room.nulls.get()), kBatchRows, rows, outside, room.nulls.get());
  }
  const int64_t* numbers = outside_->Assign(theirs, outside);
  for (size_t i = 0; i < outside; ++i) ids_.get()[rows[i]] = static_cast<int64_t>(words_) + numbers[i];
}

Integers KeyTable::DirectKeyOf(size_t key, const int64_t* ids, size_t count, IntegerRoom& room) const {
  const Column& column = columns_[key];
  const Column& other = outside_->columns_[key];
  const auto values_within = static_cast<uint32_t>(column.high - column.low) + 1;
  const auto stride = static_cast<uint32_t>(column.stride);
  const uint32_t span = values_within + (column.has_nulls ? 1 : 0);
  int64_t* values = room.values.get();
  int64_t* nulls = room.nulls.get();
  for (size_t i = 0; i < count; ++i) {
    const auto id = static_cast<uint32_t>(ids[i]);
    if (id >= words_) {
      values[i] = other.values[id - words_];
      nulls[i] = other.has_nulls ? other.nulls[id - words_] : 0;
    } else {
      const uint32_t offset = columns_.size() == 1 ? id : id / stride % span;
      nulls[i] = offset == values_within ? 1 : 0;
      values[i] = offset == values_within ? 0 : column.low + offset;
    }
  }
  return {values, column.has_nulls || other.has_nulls ? nulls : nullptr, column.seen.min, column.seen.max};
}

}  // namespace varve::exec::kernels

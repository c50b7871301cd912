#include "exec/kernels/groups/key_table.h"

#include <bit>
#include <ranges>

#include "columns/integers.h"

namespace varve::exec::kernels {
namespace {

using columns::Int128;

// An array of this many words stays in the processor's cache.
constexpr uint64_t kAlwaysArrayWords = 1 << 18;
// A larger one takes no more room than slots would, or else rows have come often enough to repay clearing it.
constexpr uint64_t kArrayWordsPerTuple = 8;
constexpr uint64_t kArrayWordsPerRow = 16;
constexpr uint64_t kMaxSparseArrayWords = 1 << 23;
constexpr size_t kFirstSlots = 4 * kBatchRows;
// Below this a table grows fourfold, which halves the moving.
constexpr size_t kSmallSlots = 1 << 18;
constexpr size_t kPrefetchedRows = 32;

// No two words give the same.
uint32_t Scramble(uint32_t word) {
  word *= 0x9e3779b1;
  return (word ^ word >> 15) * 0x2c1b3c6d;
}

bool IsNull(const Integers& key, size_t row) { return key.nulls != nullptr && key.nulls[row] != 0; }
int64_t ValueOrZero(const Integers& key, size_t row) { return IsNull(key, row) ? 0 : key.values[row]; }

}  // namespace

// The slack grows with each widening, so that bounds which keep creeping cost few rebuilds.
bool KeyTable::Cover(std::span<const Integers> keys) {
  constexpr int kFirstSlackShift = 5;
  const bool is_first = layout_ == Layout::kNone;
  bool changed = is_first;
  for (auto [column, key] : std::views::zip(columns_, keys)) {
    if (is_first) std::tie(column.low, column.high) = std::pair(key.min, key.max);
    column.Note(key);
    if (key.nulls != nullptr && !std::exchange(column.has_nulls, true)) {
      column.nulls.resize(column.values.size());
      changed = true;
    }
    if (key.min >= column.low && key.max <= column.high) continue;
    const Int128 span = Int128{std::max(key.max, column.high)} - std::min(key.min, column.low);
    const Int128 slack = span >> std::max(kFirstSlackShift - column.widenings++, 1);
    if (key.min < column.low) column.low = static_cast<int64_t>(std::max<Int128>(key.min - slack, INT64_MIN));
    if (key.max > column.high) column.high = static_cast<int64_t>(std::min<Int128>(key.max + slack, INT64_MAX));
    changed = true;
  }
  if (changed) CountWords();
  return changed;
}

void KeyTable::CountWords() {
  words_ = 1;
  first_word_ = 0;
  for (Column& column : columns_) {
    column.stride = words_;
    first_word_ += static_cast<uint64_t>(column.low) * column.stride;
    const Int128 span = Int128{column.high} - column.low + (column.has_nulls ? 2 : 1);
    words_ = words_ > UINT32_MAX || span > UINT32_MAX ? UINT64_MAX : words_ * static_cast<uint64_t>(span);
  }
}

KeyTable::Layout KeyTable::ChooseLayout() const {
  if (words_ > UINT32_MAX) return Layout::kCompared;
  const uint64_t most = std::max({kAlwaysArrayWords, kArrayWordsPerTuple * std::max(size_, expected_),
                                  std::min(kArrayWordsPerRow * rows_seen_, kMaxSparseArrayWords)});
  return words_ <= most ? Layout::kArray : Layout::kPacked;
}

void KeyTable::Rebuild(Layout layout) {
  layout_ = layout;
  slots_ = std::vector<Slot>();
  array_ = std::vector<int32_t>(layout == Layout::kArray ? words_ + simd::kPadding : 0, -1);
  if (layout != Layout::kArray) ReserveSlots(std::max(size_, expected_) + kBatchRows);
  std::vector<Integers> keys(columns_.size());
  for (size_t first = 0; first < size_; first += kBatchRows) {
    const size_t count = std::min(kBatchRows, size_ - first);
    for (auto [key, column] : std::views::zip(keys, columns_)) {
      key = {&column.values[first], column.has_nulls ? &column.nulls[first] : nullptr};
    }
    const int64_t* words = layout == Layout::kArray ? Pack(keys, count) : Tags(keys, count);
    for (size_t i = 0; i < count; ++i) {
      if (layout == Layout::kArray) {
        array_[static_cast<uint64_t>(words[i]) - first_word_] = static_cast<int32_t>(first + i);
      } else {
        Place({static_cast<uint32_t>(words[i]), static_cast<uint32_t>(first + i + 1)});
      }
    }
  }
}

const int64_t* KeyTable::Pack(std::span<const Integers> keys, size_t count) {
  const int64_t* words = nullptr;
  for (const auto [column, key] : std::views::zip(columns_, keys)) {
    const int64_t* values = key.values;
    int64_t* room = words == nullptr ? packed_.get() : scratch_.get();
    if (key.nulls != nullptr) {
      const auto null = static_cast<int64_t>(static_cast<uint64_t>(column.high) + 1);
      simd::Choose(key.nulls, misses_.Fill(null, count), values, count, room);
      values = room;
    }
    if (words == nullptr) {
      words = values;
      continue;
    }
    simd::Scale(values, static_cast<int64_t>(column.stride), 0, count, room);
    simd::Apply(simd::Operation::kAdd, words, room, count, packed_.get());
    words = packed_.get();
  }
  return words;
}

const int64_t* KeyTable::Tags(std::span<const Integers> keys, size_t count) {
  int64_t* tags = packed_.get();
  if (layout_ == Layout::kPacked) {
    const int64_t* words = Pack(keys, count);
    const auto first = static_cast<uint32_t>(first_word_);
    for (size_t i = 0; i < count; ++i) tags[i] = Scramble(static_cast<uint32_t>(words[i]) - first);
    return tags;
  }
  auto* hashes = reinterpret_cast<uint64_t*>(packed_.Fill(0, count));
  for (const Integers& key : keys) {
    for (size_t i = 0; i < count; ++i) {
      const uint64_t mixed = (hashes[i] ^ static_cast<uint64_t>(ValueOrZero(key, i))) + (IsNull(key, i) ? 1 : 0);
      hashes[i] = std::rotl((mixed ^ mixed >> 29) * 0x9e3779b97f4a7c15, 32);
    }
  }
  for (size_t i = 0; i < count; ++i) tags[i] = Scramble(static_cast<uint32_t>(hashes[i]));
  return tags;
}

inline void KeyTable::Place(Slot slot) {
  size_t at = slot.tag >> home_shift_;
  while (slots_[at].number != 0) at = (at + 1) & (slots_.size() - 1);
  slots_[at] = slot;
}

// Moving the slots in order writes the larger table almost in order.
void KeyTable::ReserveSlots(size_t tuples) {
  if (2 * tuples <= slots_.size()) return;
  size_t slots = std::max(kFirstSlots, std::bit_ceil(2 * tuples));
  if (!slots_.empty() && slots < kSmallSlots) slots *= 2;
  std::vector<Slot> old = std::exchange(slots_, std::vector<Slot>(slots));
  home_shift_ = 32 - std::countr_zero(slots);
  size_t used = 0;
  for (const Slot slot : old) {
    old[used] = slot;
    used += slot.number != 0 ? 1 : 0;
  }
  for (const Slot slot : std::span(old).first(used)) Place(slot);
}

bool KeyTable::AssignAscending(std::span<const Integers> keys, size_t count) {
  const int64_t* values = keys[0].values;
  if (keys.size() != 1 || keys[0].nulls != nullptr || count == 0) return false;
  const int64_t last = size_ != 0 ? columns_[0].values[size_ - 1] : values[0];
  bool falls = values[0] < last;
  for (size_t row = 1; row < count; ++row) falls |= values[row] < values[row - 1];
  if (falls) return false;
  int64_t* ids = ids_.get();
  int64_t* new_rows = new_rows_.get();
  const auto known = static_cast<int64_t>(size_);
  int64_t added = 0;
  for (size_t row = 0; row < count; ++row) {
    new_rows[added] = static_cast<int64_t>(row);
    added += (row == 0 ? known == 0 || values[0] != last : values[row] != values[row - 1]) ? 1 : 0;
    ids[row] = known + added - 1;
  }
  new_count_ = added;
  return true;
}

void KeyTable::AssignInArray(const int64_t* words, size_t count) {
  int64_t* ids = ids_.get();
  if (!simd::LookUp(array_.data(), words_, static_cast<int64_t>(first_word_), words, count, ids)) return;
  simd::Apply(simd::Operation::kLess, ids, Repeated<0>(), count, scratch_.get());
  const size_t misses = simd::ListFlags(scratch_.get(), 1, count, misses_.get());
  int64_t* new_rows = new_rows_.get();
  size_t added = 0;
  for (const int64_t row : std::span(misses_.get(), misses)) {
    int32_t& entry = array_[static_cast<uint64_t>(words[row]) - first_word_];
    const bool is_new = entry < 0;
    ids[row] = entry = is_new ? static_cast<int32_t>(size_ + added) : entry;
    new_rows[added] = row;
    added += is_new ? 1 : 0;
  }
  new_count_ = added;
}

void KeyTable::AssignInSlots(const int64_t* tags, size_t count, const auto& prefetch, const auto& is_same) {
  ReserveSlots(size_ + count);
  Slot* const slots = slots_.data();
  const size_t last = slots_.size() - 1;
  const int shift = home_shift_;
  int64_t* ids = ids_.get();
  int64_t* new_rows = new_rows_.get();
  const auto first_number = static_cast<uint32_t>(size_ + 1);
  uint32_t added = 0;
  for (size_t row = 0; row < std::min(count, kPrefetchedRows); ++row) __builtin_prefetch(&slots[tags[row] >> shift]);
  for (size_t row = 0; row < count; ++row) {
    if (row + kPrefetchedRows < count) __builtin_prefetch(&slots[tags[row + kPrefetchedRows] >> shift]);
    if (row + kPrefetchedRows / 2 < count) prefetch(slots[tags[row + kPrefetchedRows / 2] >> shift]);
    const auto tag = static_cast<uint32_t>(tags[row]);
    size_t at = tag >> shift;
    // One branch for both an empty and a matching slot, between which no predictor could tell.
    while (std::min(slots[at].number, slots[at].tag ^ tag) != 0 || !is_same(slots[at].number, row))
      at = (at + 1) & last;
    const uint32_t is_new = slots[at].number == 0 ? 1 : 0;
    const uint32_t number = slots[at].number | ((first_number + added) & (0 - is_new));
    slots[at] = {tag, number};
    ids[row] = number - 1;
    new_rows[added] = static_cast<int64_t>(row);
    added += is_new;
  }
  new_count_ = added;
}

void KeyTable::AppendNewRows(std::span<const Integers> keys) {
  const int64_t* rows = new_rows_.get();
  const size_t added = new_count_;
  if (added == 0) return;
  for (auto [column, key] : std::views::zip(columns_, keys)) {
    if (size_ == 0) column.values.reserve(expected_ + expected_ / 8);
    column.values.resize(size_ + added + simd::kPadding);
    if (column.has_nulls) column.nulls.resize(column.values.size());
    int64_t* values = &column.values[size_];
    for (size_t i = 0; i < added; ++i) values[i] = ValueOrZero(key, rows[i]);
    for (size_t i = 0; key.nulls != nullptr && i < added; ++i) column.nulls[size_ + i] = key.nulls[rows[i]];
  }
  size_ += added;
}

void KeyTable::AssignByComparing(std::span<const Integers> keys, size_t count) {
  const int64_t* new_rows = new_rows_.get();
  const auto prefetch = [&](Slot home) {
    for (const Column& column : columns_) __builtin_prefetch(column.values.data() + home.number);
  };
  AssignInSlots(Tags(keys, count), count, prefetch, [&](uint32_t number, size_t row) {
    for (size_t i = 0; number != 0 && i < keys.size(); ++i) {
      const Column& column = columns_[i];
      const bool is_stored = number <= size_;
      const size_t at = is_stored ? number - 1 : new_rows[number - 1 - size_];
      const Integers known =
          is_stored ? Integers{column.values.data(), column.has_nulls ? column.nulls.data() : nullptr} : keys[i];
      if (ValueOrZero(known, at) != ValueOrZero(keys[i], row) || IsNull(known, at) != IsNull(keys[i], row))
        return false;
    }
    return true;
  });
}

const int64_t* KeyTable::Assign(std::span<const Integers> keys, size_t count) {
  rows_seen_ += count;
  if (is_direct() || (layout_ == Layout::kNone && TryDirect(keys, count))) return AssignDirectly(keys, count);
  if (layout_ == Layout::kNone || layout_ == Layout::kAscending) {
    Cover(keys);
    // Long runs of one key are cheaper to look up in an array.
    const bool has_many = layout_ == Layout::kAscending || words_ > kBatchRows;
    if (has_many && AssignAscending(keys, count)) {
      layout_ = Layout::kAscending;
      AppendNewRows(keys);
      return ids_.get();
    }
    Rebuild(ChooseLayout());
  }
  if (layout_ != Layout::kCompared) {
    const bool changed = Cover(keys);
    if (const Layout layout = ChooseLayout(); changed || layout != layout_) Rebuild(layout);
  } else {
    Cover(keys);
  }
  new_count_ = 0;
  if (layout_ == Layout::kArray) {
    AssignInArray(Pack(keys, count), count);
  } else if (layout_ == Layout::kPacked) {
    AssignInSlots(Tags(keys, count), count, [](Slot) {}, [](uint32_t, size_t) { return true; });
  } else {
    AssignByComparing(keys, count);
  }
  AppendNewRows(keys);
  return ids_.get();
}

Integers KeyTable::KeyOf(size_t key, const int64_t* ids, size_t count, IntegerRoom& room) const {
  if (is_direct()) return DirectKeyOf(key, ids, count, room);
  const Column& column = columns_[key];
  simd::LookUp(column.values.data(), size_, ids, count, room.values.get());
  if (column.has_nulls) simd::LookUp(column.nulls.data(), size_, ids, count, room.nulls.get());
  return {room.values.get(), column.has_nulls ? room.nulls.get() : nullptr, column.seen.min, column.seen.max};
}

size_t KeyTable::bytes() const {
  size_t total = std::span(array_).size_bytes() + std::span(slots_).size_bytes() + (outside_ ? outside_->bytes() : 0);
  for (const Column& column : columns_) total += (column.values.capacity() + column.nulls.capacity()) * sizeof(int64_t);
  return total;
}

}  // namespace varve::exec::kernels

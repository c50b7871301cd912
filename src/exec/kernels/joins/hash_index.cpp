#include "exec/kernels/joins/hash_index.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "columns/integers.h"
#include "exec/kernels/batches/in_blocks.h"
#include "exec/kernels/batches/large_array.h"
#include "exec/kernels/batches/values.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;

// A table this small stays in the cache, and is kept nearly empty so that a probe's branch is predictable.
constexpr size_t kCachedSlots = 1 << 15;
constexpr size_t kCachedSlotsPerRow = 8;
constexpr size_t kCachedKeys = 1 << 13;
constexpr size_t kPrefetchedRows = 32;

// It can be undone, so different values give different results.
uint64_t Mix(uint64_t value) {
  constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;
  value *= kFibonacciMultiplier;
  return (value ^ value >> 32) * kFibonacciMultiplier;
}

// Calls `visit` with the position and the bytes of each value that is not NULL.
void ForEachValue(duckdb::Vector& vector, size_t count, const auto& visit) {
  const duckdb::PhysicalType type = vector.GetType().InternalType();
  const size_t width = duckdb::GetTypeIdSize(type);
  duckdb::UnifiedVectorFormat format;
  vector.ToUnifiedFormat(count, format);
  for (size_t i = 0; i < count; ++i) {
    const size_t at = format.sel->get_index(i);
    if (!format.validity.RowIsValid(at)) continue;
    const char* item = reinterpret_cast<const char*>(format.data) + at * width;
    const auto* text =
        type == duckdb::PhysicalType::VARCHAR ? reinterpret_cast<const duckdb::string_t*>(item) : nullptr;
    visit(i, text != nullptr ? std::string_view(text->GetData(), text->GetSize()) : std::string_view(item, width));
  }
}

// Most keys are UUIDs or short codes, for which calling memcmp would cost more than the rest of a look-up.
[[gnu::always_inline]] inline bool AreSame(std::string_view left, std::string_view right) {
  const auto differ_at_ends = [&]<typename Word>(Word) {
    const auto at = [&](size_t place) {
      return duckdb::Load<Word>(duckdb::const_data_ptr_cast(&left[place])) ^
             duckdb::Load<Word>(duckdb::const_data_ptr_cast(&right[place]));
    };
    return (at(0) | at(right.size() - sizeof(Word))) != 0;
  };
  if (left.size() != right.size()) return false;
  if (right.size() >= 8 && right.size() <= 16) return !differ_at_ends(uint64_t{});
  if (right.size() >= 4 && right.size() < 8) return !differ_at_ends(uint32_t{});
  return left == right;
}

[[gnu::always_inline]] inline bool HasBytes(const Column& column, uint32_t row, std::string_view bytes) {
  if (column.strings.count != 0)
    return AreSame(column.strings[column.has_codes() ? column.StoredCode(row) : row], bytes);
  if (!column.has_codes()) return AreSame({column.data_as<char>() + row * bytes.size(), bytes.size()}, bytes);
  const columns::Int128 value = column.ValueOf(column.StoredCode(row));
  return std::memcmp(&value, bytes.data(), bytes.size()) == 0;
}

// Each pass asks for what the next one reads.
void PrefetchKeys(const Column& column, std::span<const int64_t> rows) {
  const auto prefetch = [&](const auto& address_of) {
    for (const int64_t row : rows) __builtin_prefetch(address_of(std::max<int64_t>(row, 0)), 0, 2);
  };
  if (column.width != 0) prefetch([&](int64_t row) { return column.data_as<char>() + row * column.width; });
  const columns::Strings& strings = column.strings;
  if (strings.count == 0) return;
  const auto entry_of = [&](int64_t row) { return column.has_codes() ? column.StoredCode(row) : row; };
  prefetch([&](int64_t row) { return strings.offsets + entry_of(row); });
  prefetch([&](int64_t row) { return strings.bytes + strings.offsets[entry_of(row)]; });
}

}  // namespace

Keys KeyReader::Read(const Column& column, const duckdb::LogicalType& type, const Integers& rows, size_t count) {
  if (sql::kernels::IsNarrowInteger(type)) {
    integers_ = ReadIntegers(column, rows, count, room_);
    return {.integers = &integers_};
  }
  duckdb::Vector& vector = vector_.Fresh(type);
  ReadVector(column, rows, count, room_, vector);
  return {.vector = &vector};
}

inline size_t HashIndex::Seek(uint64_t hash, size_t at, size_t end) const {
  // One branch for both an empty and a matching slot, between which no predictor could tell.
  const Slot* slots = slots_.get();
  while (at < end && ((slots[at].hash ^ hash) & ~static_cast<uint64_t>(int64_t{slots[at].row} >> 63)) != 0) ++at;
  return at;
}

inline HashIndex::Slot& HashIndex::SlotOf(uint64_t hash) const {
  const size_t at = Seek(hash, HomeOf(hash), capacity_);
  return slots_.get()[at < capacity_ ? at : Seek(hash, 0, capacity_)];
}

void HashIndex::Hash(std::span<const Keys> key, size_t count, int64_t* hashes) const {
  std::fill_n(hashes, count, seed_);
  const auto add = [&](size_t i, uint64_t part) { hashes[i] = static_cast<int64_t>(Mix(hashes[i] ^ part)); };
  for (const Keys& part : key) {
    if (part.integers != nullptr) {
      for (size_t i = 0; i < count; ++i) add(i, part.integers->values[i]);
    } else {
      ForEachValue(*part.vector, count, [&](size_t i, std::string_view bytes) {
        add(i, XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed_));
      });
    }
  }
}

void HashIndex::Compare(std::span<const Keys> key, size_t count, int64_t* rows) const {
  for (const auto [part, own] : std::views::zip(key, key_)) {
    const Column& column = *own.column;
    if (part.integers != nullptr) {
      for (size_t i = 0; i < count; ++i) {
        rows[i] |=
            column.ValueOf(column.StoredCode(std::max<int64_t>(rows[i], 0))) == part.integers->values[i] ? 0 : -1;
      }
    } else {
      if (column.rows > kCachedKeys) PrefetchKeys(column, {rows, count});
      ForEachValue(*part.vector, count, [&](size_t i, std::string_view bytes) {
        if (rows[i] >= 0 && !HasBytes(column, rows[i], bytes)) rows[i] = -1;
      });
    }
  }
}

void HashIndex::Find(std::span<const Keys> key, size_t count, int64_t* rows) const {
  if (key.empty()) return static_cast<void>(std::fill_n(rows, count, SlotOf(seed_).row));
  Hash(key, count, rows);
  const size_t ahead = capacity_ > kCachedSlots ? std::min(kPrefetchedRows, count) : 0;
  for (size_t i = 0; i < ahead; ++i) __builtin_prefetch(slots_.get() + HomeOf(rows[i]));
  for (size_t i = 0; i < count; ++i) {
    if (ahead != 0 && i + ahead < count) __builtin_prefetch(slots_.get() + HomeOf(rows[i + ahead]));
    rows[i] = SlotOf(rows[i]).row;
  }
  if (!hashes_are_exact_) Compare(key, count, rows);
}

void HashIndex::ForEachBatch(const RowMask& chosen, const auto& work) const {
  InBlocks(chosen.words().size() * 64, [&](size_t begin, size_t end) {
    std::vector<KeyReader> readers(key_.size());
    std::vector<Keys> parts(key_.size());
    Buffer rows, scratch;
    for (size_t word = begin / 64; word < end / 64;) {
      const size_t count = simd::ListBits(chosen.words().data(), word, end / 64, rows.get(), kBatchRows);
      if (count == 0) break;
      for (size_t i = 0; i < key_.size(); ++i)
        parts[i] = readers[i].Read(*key_[i].column, key_[i].type, {.values = rows.get(), .ascends = true}, count);
      work(parts, std::span<const int64_t>(rows.get(), count), scratch.get());
    }
  });
}

// Each thread fills a range of the slots, and leaves for later the rows that would run past its end.
void HashIndex::Fill(const RowMask& chosen, std::span<int32_t> first_rows) {
  const auto hashes = std::make_unique_for_overwrite<uint64_t[]>(first_rows.size());
  ForEachBatch(chosen, [&](std::span<const Keys> key, std::span<const int64_t> rows, int64_t* scratch) {
    Hash(key, rows.size(), scratch);
    for (size_t i = 0; i < rows.size(); ++i) hashes[rows[i]] = scratch[i];
  });
  const auto put = [&](Slot& slot, int32_t row) {
    if (slot.row < 0) slot = {hashes[row], row};
    first_rows[row] = slot.row;
  };
  const size_t ranges = ThreadsFor(capacity_ / 2);
  std::vector<std::vector<int32_t>> left(ranges);
  InParallel(ranges, ranges, [&](size_t range, size_t) {
    const size_t begin = capacity_ * range / ranges;
    const size_t end = capacity_ * (range + 1) / ranges;
    std::fill(slots_.get() + begin, slots_.get() + end, Slot());
    std::array<int32_t, kPrefetchedRows> rows{};
    size_t count = 0;
    const auto flush = [&] {
      for (const int32_t row : std::span(rows).first(count)) __builtin_prefetch(slots_.get() + HomeOf(hashes[row]));
      for (const int32_t row : std::span(rows).first(std::exchange(count, 0))) {
        const size_t at = Seek(hashes[row], HomeOf(hashes[row]), end);
        at < end ? put(slots_.get()[at], row) : left[range].push_back(row);
      }
    };
    chosen.ForEach([&](size_t row) {
      rows[count] = static_cast<int32_t>(row);
      count += HomeOf(hashes[row]) - begin < end - begin ? 1 : 0;
      if (count == rows.size()) flush();
    });
    flush();
  });
  for (const int32_t row : left | std::views::join) put(SlotOf(hashes[row]), row);
}

bool HashIndex::ConfusesKeys(const RowMask& chosen, std::span<const int32_t> first_rows) const {
  if (hashes_are_exact_) return false;
  RowMask repeats;
  repeats.Reset(first_rows.size(), false);
  chosen.ForEach([&](size_t row) {
    if (std::cmp_not_equal(first_rows[row], row)) repeats.Add(row);
  });
  std::atomic<bool> confuses = false;
  ForEachBatch(repeats, [&](std::span<const Keys> key, std::span<const int64_t> rows, int64_t* firsts) {
    for (size_t i = 0; i < rows.size(); ++i) firsts[i] = first_rows[rows[i]];
    Compare(key, rows.size(), firsts);
    if (std::ranges::contains(std::span(firsts, rows.size()), -1)) confuses = true;
  });
  return confuses;
}

HashIndex::HashIndex(std::vector<KeyColumn> key, const RowMask& chosen, std::span<int32_t> first_rows)
    : key_(std::move(key)), hashes_are_exact_(key_.size() == 1 && sql::kernels::IsNarrowInteger(key_[0].type)) {
  const size_t rows = chosen.Count() + 1;
  capacity_ = std::max(rows * 7 / 4 + 1, std::min(rows * kCachedSlotsPerRow, kCachedSlots));
  slots_ = NewLargeArray<Slot>(capacity_);
  for (Fill(chosen, first_rows); ConfusesKeys(chosen, first_rows); Fill(chosen, first_rows)) seed_ = Mix(seed_ + 1);
  if (hashes_are_exact_) key_.clear();
}

}  // namespace varve::exec::kernels

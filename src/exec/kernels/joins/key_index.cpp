#include "exec/kernels/joins/key_index.h"

#include "exec/kernels/batches/values.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {
namespace {

using columns::Column;

constexpr uint64_t kAlwaysDenseSpan = 1 << 17;
constexpr uint64_t kDenseSpanPerRow = 8;
constexpr uint64_t kReorderedSpanPerRow = 2;

std::atomic<uint64_t> last_serial = 0;

bool IsDense(std::span<const KeyColumn> key, uint32_t rows) {
  if (key.size() != 1 || !sql::kernels::IsNarrowInteger(key[0].type)) return false;
  return key[0].column->max_code * key[0].column->step < std::max(kAlwaysDenseSpan, kDenseSpanPerRow * rows);
}

uint64_t PlaceOf(const Column& key, size_t row) { return key.StoredCode(row) * key.step; }

bool CountsUp(const Column& key) {
  uint32_t row = 0;
  while (row < key.rows && PlaceOf(key, row) == row) ++row;
  return row == key.rows;
}

}  // namespace

size_t KeyIndex::BytesToMake(std::span<const KeyColumn> key, uint32_t rows) {
  constexpr size_t kBytesPerHashedRow = 21;
  return IsDense(key, rows) ? key[0].column->max_code * key[0].column->step * sizeof(int32_t)
                            : rows * kBytesPerHashedRow;
}

std::vector<int32_t> KeyIndex::RowsByKey(const Column& key, const RowMask& chosen) {
  std::vector<int32_t> rows;
  rows.reserve(key.max_code * key.step + 2 + simd::kPadding);
  rows.assign(key.max_code * key.step + 1, -1);
  chosen.ForEach([&](size_t row) {
    int32_t& first = rows[PlaceOf(key, row)];
    first = first < 0 ? static_cast<int32_t>(row) : first;
  });
  return rows;
}

KeyIndex::KeyIndex(std::vector<KeyColumn> key, uint32_t rows, RowMask chosen, bool may_reorder)
    : serial_(++last_serial), rows_(rows) {
  for (const KeyColumn& part : key) chosen.KeepValid(*part.column);
  if (IsDense(key, rows)) {
    IndexDensely(*key[0].column, chosen, may_reorder);
    return;
  }
  first_rows_.assign(rows, -1);
  hashed_.emplace(std::move(key), chosen, first_rows_);
  bool unique = true;
  chosen.ForEach([&](size_t row) { unique &= std::cmp_equal(first_rows_[row], row); });
  if (unique) first_rows_ = std::vector<int32_t>();
}

KeyIndex::KeyIndex(int64_t first_key, uint32_t rows)
    : serial_(++last_serial), rows_(rows), min_(first_key), span_(rows) {}

void KeyIndex::IndexDensely(const Column& key, const RowMask& chosen, bool may_reorder) {
  min_ = key.min();
  span_ = key.max_code * key.step + 1;
  const size_t keyed_rows = chosen.Count();
  if (keyed_rows == rows_ && span_ == rows_ && CountsUp(key)) return;
  std::vector<int32_t> by_key = RowsByKey(key, chosen);
  const size_t gaps = std::ranges::count(by_key, -1);
  if (span_ - gaps < keyed_rows) {
    first_rows_.assign(rows_, -1);
    chosen.ForEach([&](size_t row) { first_rows_[row] = by_key[PlaceOf(key, row)]; });
  } else if (may_reorder && keyed_rows == rows_ &&
             span_ <= std::min<uint64_t>(kReorderedSpanPerRow * rows_, INT32_MAX)) {
    reorders_ = true;
    rows_ = span_;
    if (gaps == 0) return;
    present_.emplace().Reset(rows_, false);
    for (uint32_t row = 0; row < rows_; ++row) {
      if (by_key[row] >= 0) present_->Add(row);
    }
    return;
  }
  rows_by_key_ = std::move(by_key);
  rows_by_key_.resize(span_ + 1 + simd::kPadding, -1);
}

// An optional reference is mostly NULL, so only the other keys are hashed.
void KeyIndex::FindValid(const Integers& keys, size_t count, Buffer& scratch, int64_t* rows) const {
  std::array<int64_t, kBatchRows + simd::kPadding> found;
  int64_t* positions = scratch.get();
  const size_t valid = simd::ListFlags(keys.nulls, 0, count, positions);
  simd::LookUp(keys.values, kBatchRows, positions, valid, rows);
  const Integers values{.values = rows};
  hashed_->Find(std::array{Keys{.integers = &values}}, valid, found.data());
  std::fill_n(rows, count, -1);
  for (size_t i = 0; i < valid; ++i) rows[positions[i]] = found[i];
}

bool KeyIndex::Find(std::span<const Keys> key, size_t count, Buffer& scratch, int64_t* rows) const {
  if (hashed_ && key.size() == 1 && key[0].integers != nullptr && key[0].integers->nulls != nullptr) {
    FindValid(*key[0].integers, count, scratch, rows);
    return true;
  }
  bool missing = true;
  if (hashed_) {
    hashed_->Find(key, count, rows);
  } else if (counts_up()) {
    missing = simd::Offsets(key[0].integers->values, min_, span_, -1, count, rows);
  } else {
    simd::Offsets(key[0].integers->values, min_, span_, static_cast<int64_t>(span_), count, scratch.get());
    missing = simd::LookUp(rows_by_key_.data(), span_ + 1, 0, scratch.get(), count, rows);
  }
  for (const Keys& part : key) {
    const int64_t* nulls = part.integers != nullptr ? part.integers->nulls : NullsOf(*part.vector, count, scratch);
    if (nulls == nullptr) continue;
    simd::Choose(nulls, Repeated<-1>(), rows, count, rows);
    missing = true;
  }
  return missing;
}

size_t KeyIndex::bytes() const {
  return (rows_by_key_.size() + first_rows_.size()) * sizeof(int32_t) + (hashed_ ? hashed_->bytes() : 0) +
         (present_ ? rows_ / 8 : 0);
}

}  // namespace varve::exec::kernels

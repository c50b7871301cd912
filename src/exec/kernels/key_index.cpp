#include "exec/kernels/key_index.h"

#include "exec/kernels/values.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {
namespace {

constexpr uint64_t kAlwaysDenseSpan = 1 << 17;
constexpr uint64_t kDenseSpanPerRow = 16;
constexpr int64_t kPairFactor = int64_t{1} << 32;

// Reads one column of a key, a batch at a time.
class KeyReader {
 public:
  Keys Read(const KeyIndex::KeyColumn& part, const Integers& rows, size_t count) {
    if (sql::kernels::IsNarrowInteger(part.type)) {
      integers_ = ReadIntegers(*part.column, rows, count, room_);
      return {.integers = &integers_};
    }
    duckdb::Vector& vector = vector_.Fresh(part.type);
    ReadVector(*part.column, rows, count, room_, vector);
    return {.vector = &vector};
  }

 private:
  IntegerRoom room_;
  Integers integers_;
  VectorRoom vector_;
};

}  // namespace

void KeyIndex::NumberKeys(auto& levels, std::span<const Keys> key, size_t count, Buffer& scratch, int64_t* out,
                          const auto& number) {
  if (key.empty()) std::fill_n(out, count, 0);
  for (size_t part = 0; part < key.size(); ++part) {
    number(levels[2 * part], key[part], part == 0 ? out : scratch.get());
    if (part == 0) continue;
    // A pair with a -1 in it is negative, as no known one is.
    simd::Scale(out, kPairFactor, 0, count, out);
    simd::Apply(simd::Operation::kOr, out, scratch.get(), count, scratch.get());
    const Integers pairs{.values = scratch.get()};
    number(levels[2 * part - 1], Keys{.integers = &pairs}, out);
  }
}

KeyIndex::KeyIndex(std::span<const KeyColumn> key, uint32_t rows, const RowMask& chosen) : first_rows_(rows, -1) {
  const size_t chosen_rows = chosen.Count();
  if (key.size() == 1 && sql::kernels::IsNarrowInteger(key[0].type)) {
    min_ = key[0].column->min();
    const uint64_t range = key[0].column->max_code * key[0].column->step;
    dense_ = range < std::max(kAlwaysDenseSpan, kDenseSpanPerRow * rows);
    span_ = range + 1;
  }
  if (!dense_) {
    span_ = chosen_rows;
    levels_.resize(2 * key.size());
    // Whole keys, which are mostly distinct.
    if (!key.empty()) levels_[key.size() == 1 ? 0 : 2 * key.size() - 3].Reserve(chosen_rows);
  }
  rows_by_key_.assign(span_ + 1 + simd::kPadding, -1);

  std::vector<KeyReader> readers(key.size());
  std::vector<Keys> parts(key.size());
  Buffer numbers, scratch, ids;
  bool unique = true;
  rows_are_ids_ = span_ == rows && chosen_rows == rows && !key.empty() &&
                  std::ranges::all_of(key, [](const KeyColumn& part) { return part.column->nulls == 0; });
  for (size_t word = 0; word < chosen.words().size();) {
    const size_t count = simd::ListBits(chosen.words().data(), word, chosen.words().size(), numbers.get(), kBatchRows);
    if (count == 0) break;
    for (size_t i = 0; i < key.size(); ++i) parts[i] = readers[i].Read(key[i], {.values = numbers.get()}, count);
    if (dense_) {
      simd::Offsets(parts[0].integers->values, min_, span_, 0, count, ids.get());
    } else {
      NumberKeys(levels_, parts, count, scratch, ids.get(),
                 [&](ValueIds& level, const Keys& keys, int64_t* out) { level.Assign(keys, count, out); });
    }
    for (size_t i = 0; i < count; ++i) {
      const int64_t row = numbers.get()[i];
      if (!std::ranges::all_of(key, [&](const KeyColumn& part) { return part.column->IsValid(row); })) continue;
      const int64_t id = ids.get()[i];
      unique = unique && rows_by_key_[id] < 0;
      rows_are_ids_ = rows_are_ids_ && id == row;
      if (rows_by_key_[id] < 0) rows_by_key_[id] = static_cast<int32_t>(row);
      first_rows_[row] = rows_by_key_[id];
    }
  }
  if (unique) first_rows_ = std::vector<int32_t>();
  if (rows_are_ids_) rows_by_key_ = std::vector<int32_t>();
}

bool KeyIndex::Find(std::span<const Keys> key, size_t count, Buffer& scratch, int64_t* rows) const {
  const auto absent = static_cast<int64_t>(span_);
  if (!dense_) {
    NumberKeys(levels_, key, count, scratch, rows,
               [&](const ValueIds& level, const Keys& keys, int64_t* out) { level.Find(keys, count, out); });
    if (rows_are_ids_) return true;
    simd::Offsets(rows, 0, span_, absent, count, scratch.get());
    return simd::LookUp(rows_by_key_.data(), span_ + 1, 0, scratch.get(), count, rows);
  }
  const Integers& keys = *key[0].integers;
  bool missing = false;
  if (rows_are_ids_) {
    missing = simd::Offsets(keys.values, min_, span_, -1, count, rows);
  } else {
    simd::Offsets(keys.values, min_, span_, absent, count, scratch.get());
    missing = simd::LookUp(rows_by_key_.data(), span_ + 1, 0, scratch.get(), count, rows);
  }
  if (keys.nulls == nullptr) return missing;
  simd::Choose(keys.nulls, Repeated<-1>(), rows, count, rows);
  return true;
}

size_t KeyIndex::bytes() const {
  size_t total = (rows_by_key_.size() + first_rows_.size()) * sizeof(int32_t);
  for (const ValueIds& level : levels_) total += level.bytes();
  return total;
}

}  // namespace varve::exec::kernels

#include "sql/copies/key_classes.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <algorithm>

#include "base/error.h"

namespace varve::sql {
namespace {

// Calls visit(row, key) for the rows that are not NULL.
void ForEachKey(duckdb::Vector& keys, size_t count, const auto& visit) {
  duckdb::UnifiedVectorFormat format;
  keys.ToUnifiedFormat(count, format);
  const auto as = [&]<typename T>(T) {
    const auto* values = reinterpret_cast<const T*>(format.data);
    for (size_t row = 0; row < count; ++row) {
      const duckdb::idx_t place = format.sel->get_index(row);
      if (format.validity.RowIsValid(place)) visit(row, int64_t{values[place]});
    }
  };
  switch (keys.GetType().InternalType()) {
    using enum duckdb::PhysicalType;
    case INT8:
      return as(int8_t{});
    case INT16:
      return as(int16_t{});
    case INT32:
      return as(int32_t{});
    case INT64:
      return as(int64_t{});
    case BOOL:
    case UINT8:
      return as(uint8_t{});
    case UINT16:
      return as(uint16_t{});
    case UINT32:
      return as(uint32_t{});
    default:
      throw Error(sqlstate::kNotSupported, "a sorted copy cannot look up keys of the type {}",
                  keys.GetType().ToString());
  }
}

uint64_t Distance(int64_t from, int64_t to) { return static_cast<uint64_t>(to) - static_cast<uint64_t>(from); }

}  // namespace

KeyClasses::KeyClasses(const pb::KeyClasses& stored) : classes_(stored.classes().begin(), stored.classes().end()) {
  VARVE_CHECK(stored.key_steps_size() == stored.classes_size());
  keys_.reserve(classes_.size());
  uint64_t key = 0;
  for (const uint64_t step : stored.key_steps()) keys_.push_back(static_cast<int64_t>(key += step));
  if (!classes_.empty()) class_count_ = std::ranges::max(classes_) + 1;
}

pb::KeyClasses KeyClasses::Collect(Cursor& rows) {
  pb::KeyClasses stored;
  int64_t last = 0;
  while (duckdb::DataChunk* chunk = rows.NextChunk()) {
    ForEachKey(chunk->data[0], chunk->size(),
               [&](size_t, int64_t key) { stored.add_key_steps(Distance(std::exchange(last, key), key)); });
    ForEachKey(chunk->data[1], chunk->size(),
               [&](size_t, int64_t number) { stored.add_classes(static_cast<int32_t>(number)); });
  }
  return stored;
}

size_t KeyClasses::FirstFrom(int64_t key) const {
  // Most dimensions number their rows without gaps.
  const uint64_t guess = keys_.empty() ? 0 : Distance(keys_.front(), key);
  if (guess < keys_.size() && keys_[guess] == key) return guess;
  return std::ranges::lower_bound(keys_, key) - keys_.begin();
}

void KeyClasses::Classify(duckdb::Vector& keys, size_t count, duckdb::Vector& classes) const {
  auto* out = duckdb::FlatVector::GetData<int64_t>(classes);
  duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(classes);
  validity.SetAllInvalid(count);
  ForEachKey(keys, count, [&](size_t row, int64_t key) {
    const size_t place = FirstFrom(key);
    if (place == keys_.size() || keys_[place] != key) return;
    out[row] = classes_[place];
    validity.SetValidUnsafe(row);
  });
}

std::optional<KeyClasses::Touched> KeyClasses::TouchedBy(std::span<const std::pair<int64_t, int64_t>> ranges) const {
  Touched touched;
  std::vector<bool> is_touched(class_count_);
  for (const auto& [low, high] : ranges) {
    uint64_t known = 0;
    for (size_t place = FirstFrom(low); place < keys_.size() && keys_[place] <= high; ++place, ++known) {
      if (is_touched[classes_[place]]) continue;
      is_touched[classes_[place]] = true;
      touched.classes.push_back(classes_[place]);
      if (touched.classes.size() > class_count_ / 2 + 1) return std::nullopt;
    }
    touched.has_classless |= known <= Distance(low, high);
  }
  std::ranges::sort(touched.classes);
  return touched;
}

}  // namespace varve::sql

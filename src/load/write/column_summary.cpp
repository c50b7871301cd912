#include "load/write/column_summary.h"

#include <duckdb/common/operator/comparison_operators.hpp>

#include <algorithm>
#include <array>
#include <bit>

#include "base/error.h"
#include "base/wide_instructions.h"
#include "embedded/order_key.h"
#include "load/support/vector_leaves.h"

namespace varve::load {

namespace {

using duckdb::PhysicalType;

constexpr size_t kRememberedTexts = 64;

uint64_t Mix(uint64_t bits) {
  const __uint128_t product = static_cast<__uint128_t>(bits ^ 0x2d358dccaa6c78a5) * 0x9e3779b97f4a7c15;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

// As InsertElement, which is a call and a store for each value.
[[gnu::always_inline]] inline void Note(uint64_t hash, duckdb::HyperLogLog& distinct) {
  using duckdb::HyperLogLog;
  const int zeros = std::countr_zero(hash >> HyperLogLog::P | uint64_t{1} << HyperLogLog::Q);
  if (zeros >= distinct.GetRegister(hash % HyperLogLog::M)) [[unlikely]]
    distinct.InsertElement(hash);
}

}  // namespace

ColumnSummary::ColumnSummary(uint64_t rows, uint64_t nulls,
                             const std::optional<std::pair<duckdb::Value, duckdb::Value>>& bounds)
    : null_count_(nulls), value_count_(rows - nulls) {
  if (bounds && nulls < rows) Widen(bounds->first, bounds->second);
}

ColumnSummary::ColumnSummary(uint64_t rows, uint64_t nulls, duckdb::Vector& distinct, duckdb::idx_t count) {
  Add(distinct, count);
  null_count_ = nulls;
  value_count_ = rows - nulls;
}

void ColumnSummary::Add(duckdb::Vector& values, duckdb::idx_t count) {
  const duckdb::idx_t present = duckdb::FlatVector::Validity(values).CountValid(count);
  null_count_ += count - present;
  value_count_ += present;
  if (present == 0 || values.GetType().IsNested()) return;

  if (!embedded::HasOrderKeys(values.GetType())) {
    duckdb::Vector hashes(duckdb::LogicalType::HASH, count);
    duckdb::VectorOperations::Hash(values, hashes, count);
    distinct_.Update(values, hashes, count);
    return;
  }
  switch (values.GetType().InternalType()) {
    case PhysicalType::BOOL:
    case PhysicalType::UINT8:
      return WidenTo<uint8_t>(values, count);
    case PhysicalType::UINT16:
      return WidenTo<uint16_t>(values, count);
    case PhysicalType::UINT32:
      return WidenTo<uint32_t>(values, count);
    case PhysicalType::UINT64:
      return WidenTo<uint64_t>(values, count);
    case PhysicalType::INT8:
      return WidenTo<int8_t>(values, count);
    case PhysicalType::INT16:
      return WidenTo<int16_t>(values, count);
    case PhysicalType::INT32:
      return WidenTo<int32_t>(values, count);
    case PhysicalType::INT64:
      return WidenTo<int64_t>(values, count);
    case PhysicalType::INT128:
      return WidenTo<duckdb::hugeint_t>(values, count);
    case PhysicalType::FLOAT:
      return WidenTo<float>(values, count);
    case PhysicalType::DOUBLE:
      return WidenTo<double>(values, count);
    case PhysicalType::VARCHAR:
      return WidenTo<duckdb::string_t>(values, count);
    default:
      FailCheck("a type with order keys has no known representation");
  }
}

// DuckDB's comparisons put NaN highest, as the catalog does.
template <typename T>
void ColumnSummary::WidenTo(duckdb::Vector& values, duckdb::idx_t count) {
  const T* rows = duckdb::FlatVector::GetData<T>(values);
  duckdb::idx_t first = 0;
  while (duckdb::FlatVector::IsNull(values, first)) ++first;
  T min = rows[first];
  T max = min;
  const auto widen = [&](const T& value, uint64_t hash) {
    Note(hash, distinct_);
    min = duckdb::GreaterThan::Operation(min, value) ? value : min;
    max = duckdb::GreaterThan::Operation(value, max) ? value : max;
  };
  if constexpr (std::is_same_v<T, duckdb::string_t>) {
    // Comparing is slow, and most text columns repeat a few short values.
    std::array<__uint128_t, kRememberedTexts> seen{};
    __uint128_t previous = ~__uint128_t{0};
    seen.fill(previous);
    ForEachValue<T>(values, count, [&](const T& text) {
      const auto bits = std::bit_cast<__uint128_t>(text);
      if (std::exchange(previous, bits) == bits) return;
      if (!text.IsInlined()) return widen(text, duckdb::Hash(text));
      const uint64_t hash = Mix(Mix(static_cast<uint64_t>(bits)) ^ static_cast<uint64_t>(bits >> 64));
      if (std::exchange(seen[hash % seen.size()], bits) != bits) widen(text, hash);
    });
  } else if constexpr (std::is_integral_v<T>) {
    WithWideInstructions([&] {
      T least = min;
      T greatest = max;
      ForEachValue<T>(values, count, [&](T value) {
        least = std::min(least, value);
        greatest = std::max(greatest, value);
      });
      min = least;
      max = greatest;
    });
    if (min == max) {
      Note(Mix(Mix(min)), distinct_);
    } else {
      ForEachValue<T>(values, count, [&](T value) { Note(Mix(Mix(value)), distinct_); });
    }
  } else {
    ForEachValue<T>(values, count, [&](const T& value) { widen(value, duckdb::Hash(value)); });
  }
  const auto to_value = [&](T& bound) {
    return duckdb::Vector(values.GetType(), reinterpret_cast<duckdb::data_ptr_t>(&bound)).GetValue(0);
  };
  Widen(to_value(min), to_value(max));
}

void ColumnSummary::Widen(const duckdb::Value& min, const duckdb::Value& max) {
  if (min_.IsNull() || min < min_) min_ = min;
  if (max_.IsNull() || max_ < max) max_ = max;
}

void ColumnSummary::Merge(const ColumnSummary& other) {
  null_count_ += other.null_count_;
  value_count_ += other.value_count_;
  distinct_.Merge(other.distinct_);
  if (!other.min_.IsNull()) Widen(other.min_, other.max_);
}

catalog::pb::ColumnStats ColumnSummary::ToStats(uint32_t column_id) const {
  catalog::pb::ColumnStats stats;
  stats.set_column_id(column_id);
  stats.set_null_count(null_count_);
  stats.set_distinct_count(distinct_count());
  embedded::SetBounds(min_, max_, stats);
  return stats;
}

}  // namespace varve::load

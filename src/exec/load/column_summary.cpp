#include "exec/load/column_summary.h"

#include <duckdb/common/operator/comparison_operators.hpp>

#include <algorithm>

#include "base/error.h"
#include "exec/load/vector_leaves.h"
#include "sql/order_key.h"

namespace varve::exec {

using duckdb::PhysicalType;

void ColumnSummary::Add(duckdb::Vector& values, duckdb::idx_t count) {
  const duckdb::idx_t present = duckdb::FlatVector::Validity(values).CountValid(count);
  null_count_ += count - present;
  value_count_ += present;
  if (present == 0 || values.GetType().IsNested()) return;

  duckdb::Vector hashes(duckdb::LogicalType::HASH, count);
  duckdb::VectorOperations::Hash(values, hashes, count);
  distinct_.Update(values, hashes, count);

  if (!sql::HasOrderKeys(values.GetType())) return;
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
  ForEachValue<T>(values, count, [&](const T& value) {
    if (duckdb::GreaterThan::Operation(min, value)) min = value;
    if (duckdb::GreaterThan::Operation(value, max)) max = value;
  });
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
  stats.set_distinct_count(std::min<uint64_t>(distinct_.Count(), value_count_));
  sql::SetBounds(min_, max_, stats);
  return stats;
}

}  // namespace varve::exec

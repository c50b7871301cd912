#pragma once

#include <duckdb.hpp>
#include <duckdb/common/types/hyperloglog.hpp>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "catalog/write.pb.h"

namespace varve::load {

// Gathers the statistics of one column.
class ColumnSummary {
 public:
  ColumnSummary() = default;
  // Of values that are not read. They add nothing to the distinct count.
  ColumnSummary(uint64_t rows, uint64_t nulls, const std::optional<std::pair<duckdb::Value, duckdb::Value>>& bounds);
  // `distinct` is flat and has no NULL. Each of the rows' values is among its first `count`.
  ColumnSummary(uint64_t rows, uint64_t nulls, duckdb::Vector& distinct, duckdb::idx_t count);

  // `values` is flat.
  void Add(duckdb::Vector& values, duckdb::idx_t count);
  void Merge(const ColumnSummary& other);

  // NULL without values, or for a type that has no order keys.
  const duckdb::Value& min() const { return min_; }
  const duckdb::Value& max() const { return max_; }
  uint64_t null_count() const { return null_count_; }
  // An estimate, within about 13%.
  uint64_t distinct_count() const { return std::min<uint64_t>(distinct_.Count(), value_count_); }
  catalog::pb::ColumnStats ToStats(uint32_t column_id) const;

 private:
  void Widen(const duckdb::Value& min, const duckdb::Value& max);
  template <typename T>
  void WidenTo(duckdb::Vector& values, duckdb::idx_t count);

  duckdb::Value min_;
  duckdb::Value max_;
  uint64_t null_count_ = 0;
  uint64_t value_count_ = 0;
  duckdb::HyperLogLog distinct_;
};

}  // namespace varve::load

#pragma once

#include <duckdb/storage/statistics/base_statistics.hpp>

#include <cstdint>
#include <optional>

#include "sql/logical/plan_tree.h"

// How large subplans and their results are.
namespace varve::sql {

// An estimate of the bytes of values that the subplan reads or, if that is more, holds at any step of its joins.
uint64_t EstimateWork(duckdb::LogicalOperator& plan);

uint64_t EstimateRowBytes(const Types& types);
uint64_t EstimateResultBytes(duckdb::LogicalOperator& plan);

// A proven bound on the subplan's rows, if there is one.
std::optional<uint64_t> BoundRows(duckdb::LogicalOperator& plan);

// Calls `use` with a value of the C++ type that holds `type`. False unless that is one of the common integers.
template <typename Use>
bool WithIntegerType(const duckdb::LogicalType& type, const Use& use) {
  switch (type.InternalType()) {
    case duckdb::PhysicalType::INT16:
      use(int16_t{});
      return true;
    case duckdb::PhysicalType::INT32:
      use(int32_t{});
      return true;
    case duckdb::PhysicalType::UINT32:
      use(uint32_t{});
      return true;
    case duckdb::PhysicalType::INT64:
      use(int64_t{});
      return true;
    default:
      return false;
  }
}

// How many integers lie within the bounds of `statistics`, which may be null.
std::optional<uint64_t> CountPossibleValues(const duckdb::BaseStatistics* statistics);

}  // namespace varve::sql

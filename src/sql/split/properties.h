#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/storage/statistics/base_statistics.hpp>

#include <cstdint>
#include <optional>

#include "sql/split/plan_tree.h"

// The facts about expressions and subplans from which the splitter decides where they run.
namespace varve::sql {

// Ordered: each level allows what those before it do.
enum class Mobility {
  kCoordinatorOnly,
  kOncePerRow,  // A worker can evaluate it, but another attempt may give another value, as with random().
  kRepeatable,  // Every worker gets the same value.
};

Mobility MobilityOf(duckdb::ClientContext& context, const duckdb::Expression& expression);
// Of the operator's own expressions.
Mobility MobilityOf(duckdb::ClientContext& context, duckdb::LogicalOperator& op);

// Whether its state is plain bytes, which mean the same in another process.
bool HasPlainState(const duckdb::BoundAggregateExpression& aggregate);

// Whether the subplan stands alone, and gives the same set of rows on every worker in whatever order it reads its
// input.
bool IsRepeatable(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

// An estimate of the bytes of values that the subplan reads or, if that is more, holds at any step of its joins.
uint64_t EstimateWork(duckdb::LogicalOperator& plan);

// An estimate of the size of the subplan's result from a proven bound on its rows; nothing without such a bound.
std::optional<uint64_t> BoundResultBytes(duckdb::LogicalOperator& plan);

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

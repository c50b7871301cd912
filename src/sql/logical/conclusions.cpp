#include "sql/logical/conclusions.h"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <utility>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

using enum duckdb::LogicalOperatorType;

KeyStatistics* KeyStatisticsOf(duckdb::LogicalOperator& op) {
  if (op.type == LOGICAL_AGGREGATE_AND_GROUP_BY) return &op.Cast<duckdb::LogicalAggregate>().group_stats;
  return op.type == LOGICAL_COMPARISON_JOIN ? &op.Cast<duckdb::LogicalComparisonJoin>().join_stats : nullptr;
}

void KeepOnlyKeyStatistics(duckdb::LogicalOperator& plan) {
  ForEachOperator(plan, [](duckdb::LogicalOperator& op) {
    if (op.type != LOGICAL_AGGREGATE_AND_GROUP_BY) return;
    op.Cast<duckdb::LogicalAggregate>().distinct_validity = duckdb::TupleDataValidityType::CAN_HAVE_NULL_VALUES;
  });
}

KeyStatistics TakeKeyStatistics(duckdb::LogicalOperator& op) {
  KeyStatistics* statistics = KeyStatisticsOf(op);
  return statistics != nullptr ? std::exchange(*statistics, {}) : KeyStatistics();
}

}  // namespace varve::sql

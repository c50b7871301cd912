#include "sql/plan/join_repairs.h"

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>

#include "sql/split/join_sides.h"

namespace varve::sql {

void RepairJoins(duckdb::LogicalOperator& plan) {
  using duckdb::JoinType;
  for (const auto& child : plan.children) RepairJoins(*child);
  if (plan.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
  auto& join = plan.Cast<duckdb::LogicalComparisonJoin>();
  const bool keeps_right = join.join_type == JoinType::RIGHT_SEMI || join.join_type == JoinType::RIGHT_ANTI;
  if (!keeps_right || std::ranges::all_of(join.conditions, IsEquality)) return;

  SwapSides(join);
  join.filter_pushdown.reset();
}

}  // namespace varve::sql

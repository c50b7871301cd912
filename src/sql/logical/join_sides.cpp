#include "sql/logical/join_sides.h"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_any_join.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

namespace varve::sql {
namespace {

using duckdb::JoinType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// Past this, a join on two inequalities is left to DuckDB's IEJoin, which sorts both whole inputs.
constexpr uint64_t kMaxRowsPerRangeProbe = 1000;

bool NeedsBothSidesSorted(duckdb::LogicalComparisonJoin& join, size_t side) {
  duckdb::idx_t ranges = 0;
  return !join.HasEquality(ranges) && ranges > 1 &&
         join.children[1 - side]->estimated_cardinality > kMaxRowsPerRangeProbe;
}

bool TypeDistributesOver(JoinType type, size_t side) {
  switch (type) {
    case JoinType::INNER:
      return true;
    case JoinType::LEFT:
    case JoinType::SEMI:
    case JoinType::ANTI:
    case JoinType::MARK:
    case JoinType::SINGLE:
      return side == 0;
    case JoinType::RIGHT:
    case JoinType::RIGHT_SEMI:
    case JoinType::RIGHT_ANTI:
      return side == 1;
    default:
      return false;
  }
}

}  // namespace

duckdb::vector<duckdb::idx_t>* ProjectionMap(LogicalOperator& op, size_t child) {
  if (!op.HasProjectionMap()) return nullptr;
  if (op.type == LogicalOperatorType::LOGICAL_FILTER) return &op.Cast<duckdb::LogicalFilter>().projection_map;
  if (op.type == LogicalOperatorType::LOGICAL_ORDER_BY) return &op.Cast<duckdb::LogicalOrder>().projection_map;
  auto& join = op.Cast<duckdb::LogicalJoin>();
  return child == 0 ? &join.left_projection_map : &join.right_projection_map;
}

bool DistributesOver(LogicalOperator& op, size_t side) {
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_CROSS_PRODUCT:
      return true;
    case LogicalOperatorType::LOGICAL_COMPARISON_JOIN: {
      auto& join = op.Cast<duckdb::LogicalComparisonJoin>();
      return TypeDistributesOver(join.join_type, side) && !NeedsBothSidesSorted(join, side);
    }
    case LogicalOperatorType::LOGICAL_ANY_JOIN:
      return TypeDistributesOver(op.Cast<duckdb::LogicalAnyJoin>().join_type, side);
    default:
      return false;
  }
}

bool MayFilter(LogicalOperator& op, size_t side) {
  if (op.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return false;
  const auto& join = op.Cast<duckdb::LogicalComparisonJoin>();
  switch (join.join_type) {
    case JoinType::INNER:
    case JoinType::SEMI:
    case JoinType::RIGHT_SEMI:
      return true;
    case JoinType::LEFT:
    case JoinType::ANTI:
    case JoinType::SINGLE:
      return side == 1;
    case JoinType::RIGHT:
    case JoinType::RIGHT_ANTI:
      return side == 0;
    case JoinType::MARK:
      return side == 1 && std::ranges::all_of(join.conditions, ComparesNulls);
    default:
      return false;
  }
}

bool WidensInteger(const duckdb::Expression& key) {
  if (key.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CAST) return false;
  const duckdb::LogicalType& from = key.Cast<duckdb::BoundCastExpression>().child->return_type;
  const duckdb::LogicalType& to = key.return_type;
  return from.IsIntegral() && to.IsIntegral() && to.IsSigned() && to != duckdb::LogicalType::HUGEINT &&
         GetTypeIdSize(to.InternalType()) > GetTypeIdSize(from.InternalType());
}

bool IsEquality(const duckdb::JoinCondition& condition) {
  return condition.comparison == duckdb::ExpressionType::COMPARE_EQUAL ||
         condition.comparison == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM;
}

bool ComparesNulls(const duckdb::JoinCondition& condition) {
  return condition.comparison == duckdb::ExpressionType::COMPARE_DISTINCT_FROM ||
         condition.comparison == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM;
}

std::array<Keys, 2> FindJoinKeys(LogicalOperator& op) {
  std::array<Keys, 2> keys;
  if (op.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN && op.type != LogicalOperatorType::LOGICAL_DELIM_JOIN &&
      op.type != LogicalOperatorType::LOGICAL_ASOF_JOIN) {
    return keys;
  }
  const auto& join = op.Cast<duckdb::LogicalComparisonJoin>();
  for (const duckdb::JoinCondition& condition : join.conditions) {
    // A NULL in such a field of `row IN (subquery)` can meet any value, and no single row is witness to that.
    if (join.join_type == JoinType::MARK && join.conditions.size() > 1 && !ComparesNulls(condition)) continue;
    if (!IsEquality(condition) || condition.left->return_type != condition.right->return_type) continue;
    keys[0].push_back(condition.left.get());
    keys[1].push_back(condition.right.get());
  }
  return keys;
}

bool NeedsNullWitness(const duckdb::LogicalComparisonJoin& join) {
  return join.join_type == JoinType::MARK && join.conditions.size() == 1 && !ComparesNulls(join.conditions[0]);
}

bool CanSwapSides(const duckdb::LogicalComparisonJoin& join) {
  // The other way round, the search cannot stop at the first match.
  const bool only_tests = join.join_type == JoinType::SEMI || join.join_type == JoinType::ANTI;
  if (only_tests && !std::ranges::all_of(join.conditions, IsEquality)) return false;
  return join.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN && duckdb::HasInverseJoinType(join.join_type);
}

void SwapSides(LogicalOperator& join) {
  std::swap(join.children[0], join.children[1]);
  if (join.type == LogicalOperatorType::LOGICAL_CROSS_PRODUCT) return;
  auto& typed = join.Cast<duckdb::LogicalJoin>();
  typed.join_type = duckdb::InverseJoinType(typed.join_type);
  std::swap(typed.left_projection_map, typed.right_projection_map);
  for (size_t i = 0; i + 1 < typed.join_stats.size(); i += 2) std::swap(typed.join_stats[i], typed.join_stats[i + 1]);
  if (join.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
  for (duckdb::JoinCondition& condition : join.Cast<duckdb::LogicalComparisonJoin>().conditions) {
    std::swap(condition.left, condition.right);
    condition.comparison = duckdb::FlipComparisonExpression(condition.comparison);
  }
}

void KeepingProjection(LogicalOperator& op, size_t child, const std::function<void()>& change) {
  duckdb::vector<duckdb::idx_t>* map = ProjectionMap(op, child);
  if (!map || map->empty()) return change();
  const Bindings before = op.children[child]->GetColumnBindings();
  change();
  const Bindings after = op.children[child]->GetColumnBindings();
  for (duckdb::idx_t& position : *map) position = std::ranges::find(after, before[position]) - after.begin();
}

}  // namespace varve::sql

#include "sql/split/exists_join.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <set>

#include <functional>
#include "sql/estimates/cardinality.h"
#include "sql/logical/join_sides.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::ExpressionType;
using duckdb::JoinCondition;
using duckdb::JoinType;
using duckdb::LogicalComparisonJoin;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// With a further comparison, an outer row may be tried against every row with its key, and so may each of its repeats.
constexpr double kMostRowsPerKey = 32;

ExpressionPtr& SideOf(JoinCondition& condition, size_t side) { return side == 0 ? condition.left : condition.right; }

bool OnlyTestsRowsOf(JoinType type, size_t side) {
  return side == 0 ? type == JoinType::SEMI || type == JoinType::ANTI
                   : type == JoinType::RIGHT_SEMI || type == JoinType::RIGHT_ANTI;
}

// The column under the projections from `op` down that `value` stands for, if it is one.
std::optional<duckdb::ColumnBinding> ColumnUnder(const LogicalOperator& op, const duckdb::Expression& value) {
  if (value.type != ExpressionType::BOUND_COLUMN_REF) return std::nullopt;
  const duckdb::ColumnBinding column = value.Cast<BoundColumnRefExpression>().binding;
  if (op.type != LogicalOperatorType::LOGICAL_PROJECTION) return column;
  return ColumnUnder(*op.children[0], *op.expressions[column.column_index]);
}

// The optimiser names either side of an equality for both, so `column` may stand for one of the values at `side`.
std::optional<duckdb::idx_t> OuterValueOf(LogicalComparisonJoin& inner, size_t side, duckdb::ColumnBinding column) {
  if (column.table_index == inner.children[side]->GetTableIndex()[0]) return column.column_index;
  for (JoinCondition& condition : inner.conditions) {
    const auto value = ColumnUnder(inner, *SideOf(condition, side));
    if (value && condition.comparison == ExpressionType::COMPARE_EQUAL &&
        ColumnUnder(inner, *SideOf(condition, 1 - side)) == column) {
      return value->column_index;
    }
  }
  return std::nullopt;
}

// Whether each outer row meets just what the subquery gave for its own values.
bool MatchesEachOuterValue(LogicalComparisonJoin& join, size_t outer, LogicalComparisonJoin& inner, size_t values) {
  std::set<duckdb::idx_t> matched;
  for (JoinCondition& condition : join.conditions) {
    const auto value = ColumnUnder(*join.children[1 - outer], *SideOf(condition, 1 - outer))
                           .and_then(std::bind_front(OuterValueOf, std::ref(inner), values));
    if (condition.comparison != ExpressionType::COMPARE_NOT_DISTINCT_FROM || !value ||
        !SideOf(condition, outer)->Equals(*join.duplicate_eliminated_columns[*value])) {
      return false;
    }
    matched.insert(*value);
  }
  return matched.size() == join.duplicate_eliminated_columns.size();
}

bool HasFewPartners(duckdb::ClientContext& context, LogicalComparisonJoin& join, size_t side) {
  const Keys keys = FindJoinKeys(join)[side];
  LogicalOperator& rows = *join.children[side];
  if (keys.empty()) return false;
  return keys.size() == join.conditions.size() ||
         EstimateGroups(context, rows, keys) * kMostRowsPerKey >= static_cast<double>(rows.estimated_cardinality);
}

void ReadOuterRow(ExpressionPtr& expression, const Expressions& outer_values) {
  if (expression->type == ExpressionType::BOUND_COLUMN_REF) {
    expression = outer_values[expression->Cast<BoundColumnRefExpression>().binding.column_index]->Copy();
    return;
  }
  duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                [&](ExpressionPtr& child) { ReadOuterRow(child, outer_values); });
}

}  // namespace

bool JoinExistsDirectly(duckdb::ClientContext& context, LogicalComparisonJoin& correlated) {
  const size_t outer = correlated.delim_flipped;
  if (!OnlyTestsRowsOf(correlated.join_type, outer) || correlated.predicate) return false;
  LogicalOperator* under = correlated.children[1 - outer].get();
  while (under->type == LogicalOperatorType::LOGICAL_PROJECTION) under = under->children[0].get();
  if (under->type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return false;

  auto& inner = under->Cast<LogicalComparisonJoin>();
  const size_t values = inner.children[1]->type == LogicalOperatorType::LOGICAL_DELIM_GET ? 1 : 0;
  const auto is_volatile = [](const JoinCondition& each) {
    return each.left->IsVolatile() || each.right->IsVolatile();
  };
  if (inner.join_type != JoinType::INNER || inner.predicate || std::ranges::any_of(inner.conditions, is_volatile) ||
      inner.children[values]->type != LogicalOperatorType::LOGICAL_DELIM_GET ||
      !IsSelfContained(*inner.children[1 - values]) || !MatchesEachOuterValue(correlated, outer, inner, values) ||
      !HasFewPartners(context, inner, 1 - values)) {
    return false;
  }

  if (values != outer) SwapSides(inner);
  correlated.conditions = std::move(inner.conditions);
  for (JoinCondition& condition : correlated.conditions) {
    ReadOuterRow(SideOf(condition, outer), correlated.duplicate_eliminated_columns);
  }
  correlated.children[1 - outer] = OperatorPtr(std::move(inner.children[1 - outer]));
  (outer == 0 ? correlated.right_projection_map : correlated.left_projection_map).clear();
  return true;
}

}  // namespace varve::sql

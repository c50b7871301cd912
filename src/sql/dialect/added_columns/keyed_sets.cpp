#include "sql/dialect/added_columns/keyed_sets.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>

namespace varve::sql::dialect {
namespace {

using Operator = duckdb::unique_ptr<duckdb::LogicalOperator>;
using KeysOf = std::function<Arguments(Arguments)>;
using enum duckdb::LogicalOperatorType;

// EXCEPT or INTERSECT, but it keeps duplicates.
Operator AsJoin(duckdb::LogicalSetOperation& sides, const KeysOf& keys_of) {
  auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(sides.type == LOGICAL_EXCEPT ? duckdb::JoinType::ANTI
                                                                                            : duckdb::JoinType::SEMI);
  for (auto [left, right] :
       std::views::zip(keys_of(ColumnsOf(*sides.children[0])), keys_of(ColumnsOf(*sides.children[1])))) {
    duckdb::JoinCondition& equal = join->conditions.emplace_back();
    equal.left = std::move(left);
    equal.right = std::move(right);
    equal.comparison = duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM;
  }
  auto result = duckdb::make_uniq<duckdb::LogicalProjection>(sides.table_index, ColumnsOf(*sides.children[0]));
  join->children = std::move(sides.children);
  result->AddChild(std::move(join));
  return result;
}

}  // namespace

Arguments ColumnsOf(duckdb::LogicalOperator& op) {
  op.ResolveOperatorTypes();
  Arguments columns;
  for (const auto& [type, binding] : std::views::zip(op.types, op.GetColumnBindings()))
    columns.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, binding));
  return columns;
}

void CompareByKeys(Operator& sides, const KeysOf& keys_of) {
  auto& operation = sides->Cast<duckdb::LogicalSetOperation>();
  operation.setop_all = true;
  if (sides->type != LOGICAL_UNION) sides = AsJoin(operation, keys_of);
  auto distinct =
      duckdb::make_uniq<duckdb::LogicalDistinct>(keys_of(ColumnsOf(*sides)), duckdb::DistinctType::DISTINCT_ON);
  distinct->AddChild(std::move(sides));
  sides = std::move(distinct);
}

}  // namespace varve::sql::dialect

#include "sql/run/constant_subqueries.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>

#include "sql/short_cuts.h"

namespace varve::sql {
namespace {

using duckdb::ColumnBinding;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

bool IsColumn(const Expression& expression, ColumnBinding column) {
  return expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF &&
         expression.Cast<duckdb::BoundColumnRefExpression>().binding == column;
}

bool IsPlainCall(const Expression& aggregate, std::string_view name, const Bindings& arguments) {
  const auto& call = aggregate.Cast<duckdb::BoundAggregateExpression>();
  return call.function.name == name && !call.filter &&
         std::ranges::equal(call.children, arguments,
                            [](auto& child, auto column) { return IsColumn(*child, column); });
}

// DuckDB plans a scalar subquery as `SELECT CASE WHEN count(*) > 1 THEN error(...) ELSE first(x) END FROM (...)`. Null
// for any other plan, and unless the inner query is a lone constant.
const Expression* ConstantOf(LogicalOperator& top) {
  if (top.type != LOGICAL_PROJECTION || top.expressions.size() != 1 ||
      top.expressions[0]->GetExpressionClass() != ExpressionClass::BOUND_CASE ||
      top.children[0]->type != LOGICAL_AGGREGATE_AND_GROUP_BY) {
    return nullptr;
  }
  auto& aggregate = top.children[0]->Cast<duckdb::LogicalAggregate>();
  LogicalOperator& inner = *aggregate.children[0];
  if (inner.type != LOGICAL_PROJECTION || inner.expressions.size() != 1 || !inner.expressions[0]->IsFoldable() ||
      inner.expressions[0]->IsVolatile() || inner.children[0]->type != LOGICAL_DUMMY_SCAN ||
      !aggregate.groups.empty() || aggregate.grouping_sets.size() > 1 || aggregate.expressions.size() != 2 ||
      !IsPlainCall(*aggregate.expressions[0], "first", inner.GetColumnBindings()) ||
      !IsPlainCall(*aggregate.expressions[1], "count_star", {})) {
    return nullptr;
  }
  const auto& choice = top.expressions[0]->Cast<duckdb::BoundCaseExpression>();
  const duckdb::BoundComparisonExpression has_several(
      duckdb::ExpressionType::COMPARE_GREATERTHAN,
      duckdb::make_uniq<duckdb::BoundColumnRefExpression>(duckdb::LogicalType::BIGINT,
                                                          ColumnBinding(aggregate.aggregate_index, 1)),
      duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(1)));
  const bool gives_first = choice.case_checks.size() == 1 && choice.case_checks[0].when_expr->Equals(has_several) &&
                           IsColumn(*choice.else_expr, {aggregate.aggregate_index, 0});
  return gives_first && choice.return_type == inner.expressions[0]->return_type ? inner.expressions[0].get() : nullptr;
}

bool IsOnlyReader(const LogicalOperator& reader, ColumnBinding column, LogicalOperator& plan) {
  bool is_only = true;
  ForEachOperator(plan, [&](LogicalOperator& op) {
    bool reads = false;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        op, [&](ExpressionPtr* expression) { reads |= std::ranges::contains(ColumnsUsedBy(**expression), column); });
    is_only &= reads == (&op == &reader);
  });
  return is_only;
}

void Substitute(ExpressionPtr& expression, ColumnBinding column, const Expression& value) {
  if (IsColumn(*expression, column)) {
    expression = value.Copy();
    return;
  }
  duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                [&](ExpressionPtr& child) { Substitute(child, column, value); });
}

}  // namespace

void InlineConstantSubqueries(LogicalOperator& plan) {
  // Each takes a pass over the whole plan.
  int left = 64;
  ForEachOperator(plan, [&](LogicalOperator& filter) {
    if (filter.type != LOGICAL_FILTER || filter.HasProjectionMap()) return;
    for (OperatorPtr* place = filter.children.data(); (*place)->type == LOGICAL_CROSS_PRODUCT;) {
      LogicalOperator& subquery = *(*place)->children[1];
      const Expression* value = ConstantOf(subquery);
      if (value == nullptr || --left < 0 || !IsOnlyReader(filter, subquery.GetColumnBindings()[0], plan)) {
        place = (*place)->children.data();
        continue;
      }
      for (ExpressionPtr& condition : filter.expressions)
        Substitute(condition, subquery.GetColumnBindings()[0], *value);
      *place = OperatorPtr(std::move((*place)->children[0]));
      NoteTaken("constant_subqueries");
    }
  });
}

}  // namespace varve::sql

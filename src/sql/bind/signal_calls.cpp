#include "sql/bind/signal_calls.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>
#include <span>

#include "base/error.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::ColumnBinding;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using duckdb::LogicalProjection;
using duckdb::LogicalType;
using duckdb::make_uniq;

bool Signals(const ExpressionPtr& expression) {
  bool found = false;
  duckdb::ExpressionIterator::VisitExpression<duckdb::BoundFunctionExpression>(*expression, [&](const auto& call) {
    const auto* lambda = dynamic_cast<const duckdb::ListLambdaBindData*>(call.bind_info.get());
    found |= call.function.name == kCancelFunction || call.function.name == kTerminateFunction ||
             (lambda && lambda->lambda_expr && Signals(lambda->lambda_expr)) ||
             std::ranges::any_of(call.children, Signals);
  });
  return found;
}

void ForEachColumn(ExpressionPtr& expression, const std::function<void(BoundColumnRefExpression&)>& visit) {
  duckdb::ExpressionIterator::VisitExpressionMutable<BoundColumnRefExpression>(
      expression, [&](BoundColumnRefExpression& column, ExpressionPtr&) { visit(column); });
}

bool DropsRows(const LogicalOperator& op) {
  const auto* distinct = dynamic_cast<const duckdb::LogicalDistinct*>(&op);
  return op.type == LogicalOperatorType::LOGICAL_LIMIT ||
         (distinct && distinct->distinct_type == duckdb::DistinctType::DISTINCT_ON);
}

bool IsModifier(const LogicalOperator& op) {
  using enum LogicalOperatorType;
  return op.type == LOGICAL_LIMIT || op.type == LOGICAL_ORDER_BY || op.type == LOGICAL_DISTINCT;
}

void ForEachKey(LogicalOperator& modifier, const std::function<void(BoundColumnRefExpression&)>& visit) {
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(modifier,
                                                       [&](ExpressionPtr* key) { ForEachColumn(*key, visit); });
}

[[noreturn]] void RefuseCalls() {
  throw Error(
      sqlstate::kNotSupported,
      "{} and {} act only for the rows of the result, so they cannot run before LIMIT or DISTINCT ON; choose the "
      "rows in a subquery",
      kCancelFunction, kTerminateFunction);
}

bool MayHaveSeveralRows(const LogicalOperator& op) {
  using enum LogicalOperatorType;
  return op.type == LOGICAL_GET || op.type == LOGICAL_EXPRESSION_GET || op.type == LOGICAL_UNNEST ||
         op.type == LOGICAL_UNION || op.type == LOGICAL_CTE_REF ||
         std::ranges::any_of(op.children, [](const OperatorPtr& child) { return MayHaveSeveralRows(*child); });
}

// In a subquery's or a branch's columns. An aggregate needs all its rows, whatever the limit.
bool HasCallsBelow(const LogicalOperator& op) {
  if (op.type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return false;
  return (op.type == LogicalOperatorType::LOGICAL_PROJECTION && std::ranges::any_of(op.expressions, Signals)) ||
         std::ranges::any_of(op.children, [](const OperatorPtr& child) { return HasCallsBelow(*child); });
}

// As a key, a call decides nothing if its arguments are keys too, and in a sort come before it.
void RefuseDecidingCalls(LogicalOperator& modifier, LogicalProjection& columns) {
  std::vector<ExpressionPtr*> keys;
  ForEachKey(modifier, [&](auto& key) { keys.push_back(&columns.expressions[key.binding.column_index]); });
  const bool is_sorted = DropsRows(modifier) || modifier.type == LogicalOperatorType::LOGICAL_ORDER_BY;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (!Signals(*keys[i])) continue;
    const auto others = std::span(keys).first(is_sorted ? i : keys.size());
    ForEachColumn(*keys[i], [&](const BoundColumnRefExpression& argument) {
      if (std::ranges::any_of(others, [&](const ExpressionPtr* key) { return argument.Equals(**key); })) return;
      RefuseCalls();
    });
  }
}

// The binder puts a query's result columns under its DISTINCT, ORDER BY and LIMIT. A new projection on top takes over
// their numbers, so nothing above it changes.
void LiftAbove(duckdb::Binder& binder, OperatorPtr& top) {
  std::vector<LogicalOperator*> modifiers;
  LogicalOperator* below = top.get();
  for (; IsModifier(*below); below = below->children[0].get()) modifiers.push_back(below);
  auto* inner = dynamic_cast<LogicalProjection*>(below);
  if (!inner || std::ranges::none_of(inner->expressions, Signals)) return;
  for (LogicalOperator* modifier : modifiers) RefuseDecidingCalls(*modifier, *inner);

  const duckdb::idx_t outer_index = std::exchange(inner->table_index, binder.GenerateTableIndex());
  for (LogicalOperator* modifier : modifiers)
    ForEachKey(*modifier, [&](BoundColumnRefExpression& key) { key.binding.table_index = inner->table_index; });
  duckdb::vector<ExpressionPtr> columns;
  for (size_t i = 0, count = inner->expressions.size(); i < count; ++i) {
    const LogicalType type = inner->expressions[i]->return_type;
    if (!Signals(inner->expressions[i])) {
      columns.push_back(make_uniq<BoundColumnRefExpression>(type, ColumnBinding(inner->table_index, i)));
      continue;
    }
    columns.push_back(
        std::exchange(inner->expressions[i], make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(type))));
    ForEachColumn(columns.back(), [&](BoundColumnRefExpression& argument) {
      inner->expressions.push_back(argument.Copy());
      argument.binding = ColumnBinding(inner->table_index, inner->expressions.size() - 1);
    });
  }
  auto outer = make_uniq<LogicalProjection>(outer_index, std::move(columns));
  outer->children.push_back(std::move(top));
  top = std::move(outer);
}

// A condition that is always true, and that the optimiser cannot see through.
void KeepCalls(OperatorPtr& op) {
  const auto& projection = op->Cast<LogicalProjection>();
  duckdb::vector<ExpressionPtr> calls;
  for (size_t i = 0; i < projection.expressions.size(); ++i) {
    if (!Signals(projection.expressions[i])) continue;
    calls.push_back(make_uniq<BoundColumnRefExpression>(projection.expressions[i]->return_type,
                                                        ColumnBinding(projection.table_index, i)));
  }
  if (calls.empty()) return;
  duckdb::ScalarFunction read("varve_read", {}, LogicalType::BOOLEAN,
                              [](duckdb::DataChunk&, duckdb::ExpressionState&, duckdb::Vector& result) {
                                result.Reference(duckdb::Value::BOOLEAN(true));
                              });
  read.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  auto filter = make_uniq<duckdb::LogicalFilter>(
      make_uniq<duckdb::BoundFunctionExpression>(LogicalType::BOOLEAN, read, std::move(calls), nullptr));
  filter->children.push_back(std::move(op));
  op = std::move(filter);
}

// Tools put a LIMIT around a user's query. Columns keep their rows, so it can go down to the query that has the calls.
void LowerLimit(OperatorPtr& op) {
  if (op->type != LogicalOperatorType::LOGICAL_LIMIT) return;
  LogicalOperator& columns = *op->children[0];
  if (columns.type != LogicalOperatorType::LOGICAL_PROJECTION || !HasCallsBelow(*columns.children[0])) return;
  OperatorPtr top = std::exchange(op->children[0], std::move(columns.children[0]));
  top->children[0] = std::move(op);
  op = std::move(top);
}

void Place(duckdb::Binder& binder, OperatorPtr& op) {
  LowerLimit(op);
  if (const LogicalOperator& modifier = *op; DropsRows(modifier)) {
    LiftAbove(binder, op);
    if (HasCallsBelow(modifier) && MayHaveSeveralRows(modifier)) RefuseCalls();
  }
  for (OperatorPtr& child : op->children) Place(binder, child);
  if (op->type == LogicalOperatorType::LOGICAL_PROJECTION) KeepCalls(op);
}

}  // namespace

void SignalOnlyForResultRows(BoundQuery& query) { Place(*query.binder, query.plan); }

}  // namespace varve::sql

#include "sql/logical/fallible_calls.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/may_fail.hpp>

#include "sql/logical/plan_tree.h"

namespace varve::sql {
namespace {

void MarkCalls(duckdb::Expression& expression) {
  duckdb::ExpressionIterator::EnumerateChildren(expression, MarkCalls);
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_FUNCTION) return;
  auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
  if (!duckdb::IsTrustedNotToFail(call)) call.function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  if (!call.function.bind_lambda || !call.bind_info) return;
  if (const ExpressionPtr& body = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr) MarkCalls(*body);
}

}  // namespace

void MarkFallibleCalls(duckdb::LogicalOperator& plan) {
  ForEachOperator(plan, [](duckdb::LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [](ExpressionPtr* root) { MarkCalls(**root); });
  });
}

}  // namespace varve::sql

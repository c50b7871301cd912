#include "sql/plan/expression_repairs.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/split/plan_tree.h"

namespace varve::sql {
namespace {

// Where DuckDB says that an overload of these cannot fail, it is right.
constexpr auto kTrustedFunctions = std::to_array<std::string_view>({
    "+",           "-",         "*",     "/",         "//",         "%",        "floor",         "ceil",
    "round",       "~~",        "!~~",   "~~*",       "!~~*",       "contains", "prefix",        "suffix",
    "starts_with", "ends_with", "||",    "concat",    "lower",      "upper",    "strip_accents", "length",
    "trim",        "ltrim",     "rtrim", "replace",   "split_part", "md5",      "year",          "quarter",
    "month",       "week",      "day",   "dayofweek", "isodow",     "hour",     "minute",        "monthname",
    "dayname",
});

// A function is applied to a column's whole dictionary, with the values that a WHERE or CASE has set aside, unless it
// says that it can fail. Many that can, such as json_extract, do not say so.
void RepairCall(duckdb::ScalarFunction& function) {
  if (std::ranges::contains(kTrustedFunctions, function.name)) return;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
}

// The statistics of date_trunc say that it is never NULL, since they take that from its first argument.
void RepairTruncation(duckdb::ScalarFunction& function) {
  if (function.name == "date_trunc" || function.name == "datetrunc") function.statistics = nullptr;
}

// Children first, and into the bodies of lambdas.
void VisitTree(ExpressionPtr& expression, const auto& visit) {
  duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& child) { VisitTree(child, visit); });
  if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
    auto& call = expression->Cast<duckdb::BoundFunctionExpression>();
    if (call.function.bind_lambda && call.bind_info) {
      ExpressionPtr& body = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr;
      if (body) VisitTree(body, visit);
    }
  }
  visit(expression);
}

void ForEachExpression(duckdb::LogicalOperator& plan, const auto& visit) {
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) { VisitTree(*root, visit); });
  });
}

}  // namespace

void RepairForOptimizer(duckdb::LogicalOperator& plan) {
  ForEachExpression(plan, [&](ExpressionPtr& expression) {
    if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
      RepairTruncation(expression->Cast<duckdb::BoundFunctionExpression>().function);
    }
  });
}

void RepairForEvaluation(duckdb::LogicalOperator& plan) {
  ForEachExpression(plan, [](ExpressionPtr& expression) {
    if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
      RepairCall(expression->Cast<duckdb::BoundFunctionExpression>().function);
    }
  });
}

}  // namespace varve::sql

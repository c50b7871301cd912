#include "sql/logical/fallible_calls.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/logical/plan_tree.h"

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

// DuckDB says so of these too, but a patch has them refuse to overflow.
constexpr auto kFloatArithmetic = std::to_array<std::string_view>({"+", "-", "*", "/", "//"});

void MarkCalls(duckdb::Expression& expression) {
  duckdb::ExpressionIterator::EnumerateChildren(expression, MarkCalls);
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_FUNCTION) return;
  auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
  const bool may_overflow = call.return_type.IsFloating() && call.children.size() == 2 &&
                            std::ranges::contains(kFloatArithmetic, call.function.name);
  if (may_overflow || !std::ranges::contains(kTrustedFunctions, call.function.name)) {
    call.function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  }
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

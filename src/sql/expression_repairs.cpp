#include "sql/expression_repairs.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/split/plan_tree.h"

namespace varve::sql {
namespace {

using duckdb::Expression;

// Where DuckDB says that an overload of these cannot fail, it is right.
constexpr auto kTrustedFunctions = std::to_array<std::string_view>({
    "+",           "-",         "*",     "/",         "//",         "%",        "floor",         "ceil",
    "round",       "~~",        "!~~",   "~~*",       "!~~*",       "contains", "prefix",        "suffix",
    "starts_with", "ends_with", "||",    "concat",    "lower",      "upper",    "strip_accents", "length",
    "trim",        "ltrim",     "rtrim", "replace",   "split_part", "md5",      "year",          "quarter",
    "month",       "week",      "day",   "dayofweek", "isodow",     "hour",     "minute",        "monthname",
    "dayname",
});

// Children first, and into the bodies of lambdas.
void VisitTree(Expression& expression, const auto& visit) {
  duckdb::ExpressionIterator::EnumerateChildren(expression, [&](Expression& child) { VisitTree(child, visit); });
  if (expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    if (call.function.bind_lambda && call.bind_info) {
      const ExpressionPtr& body = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr;
      if (body) VisitTree(*body, visit);
    }
  }
  visit(expression);
}

void ForEachExpression(duckdb::LogicalOperator& plan, const auto& visit) {
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* root) { VisitTree(**root, visit); });
  });
}

}  // namespace

void ShieldInputsOfTry(duckdb::LogicalOperator& plan) {
  ForEachExpression(plan, [](Expression& expression) {
    if (expression.GetExpressionType() != duckdb::ExpressionType::OPERATOR_TRY) return;
    // A cast evaluates its operand aside, and one to the same type copies nothing.
    ExpressionPtr& operand = expression.Cast<duckdb::BoundOperatorExpression>().children[0];
    const duckdb::LogicalType type = operand->return_type;
    operand = duckdb::make_uniq<duckdb::BoundCastExpression>(std::move(operand), type, duckdb::DefaultCasts::NopCast);
  });
}

void MarkCallsThatCanFail(duckdb::LogicalOperator& plan) {
  ForEachExpression(plan, [](Expression& expression) {
    if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_FUNCTION) return;
    duckdb::ScalarFunction& function = expression.Cast<duckdb::BoundFunctionExpression>().function;
    if (std::ranges::contains(kTrustedFunctions, function.name)) return;
    function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  });
}

}  // namespace varve::sql

#pragma once

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

namespace varve::sql {

// Whether `test` holds for the expression or a part of it, also in the body of a lambda.
template <typename Test>
bool HasPart(const duckdb::Expression& expression, const Test& test) {
  bool found = test(expression);
  const auto search = [&](const duckdb::Expression& part) { found = found || HasPart(part, test); };
  if (expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    if (call.function.bind_lambda && call.bind_info) {
      if (const auto& body = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr) search(*body);
    }
  }
  duckdb::ExpressionIterator::EnumerateChildren(expression, search);
  return found;
}

// Whether it is itself a call of a function with one of these names.
bool IsCallOf(const duckdb::Expression& expression, const auto& names) {
  return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION &&
         std::ranges::contains(names, expression.Cast<duckdb::BoundFunctionExpression>().function.name);
}

}  // namespace varve::sql

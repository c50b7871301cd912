#include "sql/summary/sign_grain.h"

#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>

#include "sql/kernels/pipeline.h"
#include "sql/summary/expression_text.h"
#include "sql/summary/star.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using enum duckdb::ExpressionType;

// The least member stands for a class.
bool IsOrderedColumn(const Expression& operand) {
  const duckdb::LogicalType& type = operand.return_type;
  return BindingOf(WithoutWidening(operand)) && !type.HasAlias() && (type.IsNumeric() || kernels::EqualsByBytes(type));
}

}  // namespace

std::optional<SignUse> AsSignUse(duckdb::ClientContext& connection, const Expression& test) {
  const duckdb::ExpressionType type = test.GetExpressionType();
  if (type == OPERATOR_IS_NULL || type == OPERATOR_IS_NOT_NULL) {
    if (!IsOrderedColumn(*test.Cast<duckdb::BoundOperatorExpression>().children[0])) return std::nullopt;
    return SignUse{kNullGrain, true};
  }
  const auto* comparison = dynamic_cast<const duckdb::BoundComparisonExpression*>(&test);
  if (comparison == nullptr || !comparison->left->return_type.IsNumeric()) return std::nullopt;
  const auto fits = [&](const Expression& column, const Expression& bound) {
    const auto value = IsOrderedColumn(column) ? ConstantOf(connection, bound) : std::nullopt;
    return value && !value->IsNull() && *value == duckdb::Value::Numeric(value->type(), 0);
  };
  if (!fits(*comparison->left, *comparison->right) && !fits(*comparison->right, *comparison->left)) return std::nullopt;
  return SignUse{kSignGrain, type == COMPARE_LESSTHAN || type == COMPARE_EQUAL || type == COMPARE_GREATERTHAN};
}

}  // namespace varve::sql

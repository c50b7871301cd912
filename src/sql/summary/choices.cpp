#include "sql/summary/choices.h"

#include <duckdb/planner/expression/bound_case_expression.hpp>

#include <algorithm>
#include <array>

#include "sql/dialect/numbers/names.h"
#include "sql/logical/expression_parts.h"

namespace varve::sql {
namespace {

using duckdb::BoundCaseExpression;
using duckdb::Expression;
using enum duckdb::ExpressionClass;

constexpr size_t kMostOutcomes = 16;

bool DividesByVariable(const Expression& value) {
  constexpr std::array kOperators{"/", "//", "%"};
  constexpr std::array kChecked{dialect::kCheckedDivide, dialect::kCheckedIntegerDivide, dialect::kCheckedRemainder,
                                dialect::kNumericDivide};
  return (IsCallOf(value, kOperators) || IsCallOf(value, kChecked)) &&
         !value.Cast<duckdb::BoundFunctionExpression>().children[1]->IsFoldable();
}

size_t CountOutcomes(const Expression& value) {
  const auto* choices = dynamic_cast<const BoundCaseExpression*>(&value);
  size_t outcomes = choices ? CountOutcomes(*choices->else_expr) : 1;
  if (choices) {
    for (const auto& choice : choices->case_checks) outcomes += CountOutcomes(*choice.then_expr);
    return outcomes;
  }
  duckdb::ExpressionIterator::EnumerateChildren(
      value, [&](const Expression& part) { outcomes = std::min(outcomes * CountOutcomes(part), kMostOutcomes + 1); });
  return outcomes;
}

ExpressionPtr* FindChoice(ExpressionPtr& value) {
  const duckdb::ExpressionClass kind = value->GetExpressionClass();
  if (kind == BOUND_CASE) return &value;
  const bool evaluates_all = kind == BOUND_CAST || (kind == BOUND_FUNCTION && !DividesByVariable(*value));
  bool is_evaluated = evaluates_all || value->GetExpressionType() == duckdb::ExpressionType::OPERATOR_COALESCE;
  ExpressionPtr* found = nullptr;
  duckdb::ExpressionIterator::EnumerateChildren(*value, [&](ExpressionPtr& part) {
    if (std::exchange(is_evaluated, evaluates_all) && !found && !part->IsFoldable()) found = FindChoice(part);
  });
  return found;
}

}  // namespace

bool IsBestStoredWhole(const Expression& argument) {
  return HasPart(argument, [](const Expression& part) {
    return DividesByVariable(part) || (part.GetExpressionClass() == BOUND_COMPARISON && ColumnsUsedBy(part).size() > 1);
  });
}

bool DividesUnguarded(const Expression& value) {
  return HasPart(value, DividesByVariable) && CountOutcomes(value) == 1;
}

ExpressionPtr WithChoiceOutermost(const Expression& argument) {
  ExpressionPtr whole = argument.Copy();
  ExpressionPtr* place = FindChoice(whole);
  if (place == &whole) return whole;
  if (place == nullptr || CountOutcomes(argument) > kMostOutcomes) return nullptr;
  ExpressionPtr outermost = std::move(*place);
  const duckdb::LogicalType inner_type = std::exchange(outermost->return_type, argument.return_type);
  bool keeps_types = true;
  const auto wrap = [&](ExpressionPtr& outcome) {
    keeps_types &= outcome->return_type == inner_type;
    *place = std::move(outcome);
    outcome = whole->Copy();
  };
  for (auto& choice : outermost->Cast<BoundCaseExpression>().case_checks) wrap(choice.then_expr);
  wrap(outermost->Cast<BoundCaseExpression>().else_expr);
  return keeps_types ? std::move(outermost) : nullptr;
}

}  // namespace varve::sql

#include "sql/bind/known_shapes.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>

#include "sql/dialect/binding.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/typed_text.h"

namespace varve::sql {
namespace {

using dialect::IsText;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::LogicalOperator;
using duckdb::Value;
using embedded::TextLength;

}  // namespace

Shapes KnownShapes::ShapesOf(LogicalOperator& op) {
  Shapes shapes;
  if (columns.empty()) return shapes;
  for (const duckdb::ColumnBinding& column : op.GetColumnBindings()) shapes.push_back(columns[column]);
  return shapes;
}

void KnownShapes::AddProjection(OperatorPtr& op) {
  op->ResolveOperatorTypes();
  const duckdb::idx_t table = binder.GenerateTableIndex();
  Expressions passed_on;
  for (const auto& [type, column] : std::views::zip(op->types, op->GetColumnBindings())) {
    const duckdb::ColumnBinding passed(table, passed_on.size());
    columns[passed] = columns[column];
    if (literals.contains(column)) literals[passed] = literals.at(column);
    passed_on.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, column));
  }
  auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(table, std::move(passed_on));
  projection->children.push_back(std::move(op));
  op = std::move(projection);
}

TextShape KnownShapes::ShapeOf(Expression& value) const {
  if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(&value)) {
    const auto known = columns.find(column->binding);
    return known != columns.end() ? known->second : TextShape();
  }
  if (const auto* given = dynamic_cast<duckdb::BoundReferenceExpression*>(&value))
    return given->index < given_to_lambda.size() ? given_to_lambda[given->index] : TextShape();
  if (value.return_type.IsNested() || value.GetExpressionClass() == ExpressionClass::BOUND_UNNEST) {
    if (const auto known = nested.find(&value); known != nested.end()) return known->second;
  }
  const TextLength length = LengthOf(value);
  return {.length = length,
          .is_literal = IsLiteral(value),
          .has_value = !HasNoValue(value),
          .is_declared = !length.is_limited() || Declares(value, length)};
}

Shapes KnownShapes::ShapesOf(const Operands& operands) const {
  Shapes shapes;
  for (const ExpressionPtr* operand : operands) shapes.push_back(ShapeOf(**operand));
  return shapes;
}

TextLength KnownShapes::LengthGivenBy(const duckdb::BoundFunctionExpression& fit) const {
  const auto characters = dialect::ValueOf(binder.context, *fit.children[1]).value_or(Value());
  const auto is_padded = dialect::ValueOf(binder.context, *fit.children[2]).value_or(Value());
  if (characters.IsNull() || is_padded.IsNull()) return {};
  return {characters.GetValue<uint32_t>(), is_padded.GetValue<bool>()};
}

TextLength KnownShapes::LengthOf(Expression& value) const {
  if (!IsText(value.return_type)) return {};
  if (IsReference(value)) return ShapeOf(value).length;
  if (const auto* constant = dynamic_cast<const dialect::TypedText*>(&AsWritten(value))) return constant->length;
  if (const auto* fit = AsCall(value, {embedded::kFitTextFunction})) return LengthGivenBy(*fit);
  if (TestOfNullif(value)) return {};
  const TextLength common = CommonShape(ShapesOf(ChoicesOf(value))).length;
  if (!common.is_padded && dialect::Calls(value, {"min", "max"})) return {};  // These take a varchar as text.
  return common;
}

bool KnownShapes::Declares(Expression& text, TextLength length) const {
  if (IsReference(text)) return ShapeOf(text).is_declared;
  if (HasNoValue(text)) return LengthOf(text) == length || AsCall(text, {"error"}) != nullptr;
  if (!KeepsDeclaredLength(text)) return false;
  if (RouteOf(text) == TextRoute::kTakesPart) return ShapeOf(**InputsOf(text).at(0)).is_declared;
  if (const auto* fit = AsCall(text, {embedded::kFitTextFunction})) {
    // Around these it only trims what has left an array. A written cast cuts its operand first.
    Expression& fitted = *fit->children[0];
    return (!IsReference(fitted) && RouteOf(fitted) != TextRoute::kTakesPart) || Declares(fitted, length);
  }
  // PostgreSQL's planner drops a NULL from coalesce.
  const bool drops_nulls = text.GetExpressionType() == duckdb::ExpressionType::OPERATOR_COALESCE;
  return std::ranges::all_of(ChoicesOf(text), [&](const ExpressionPtr* choice) {
    return (drops_nulls && HasNoValue(**choice)) || Declares(**choice, length);
  });
}

}  // namespace varve::sql

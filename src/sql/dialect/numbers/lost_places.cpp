#include "sql/dialect/numbers/lost_places.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "base/error.h"
#include "sql/dialect/lambdas.h"
#include "sql/dialect/numbers/inner_places.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/text_output.h"

namespace varve::sql::dialect {
namespace {

using duckdb::Expression;
using duckdb::LogicalType;

bool MakesText(const Expression& expression);

bool HasText(const Expression& expression) { return MakesText(expression) || AnyOperand(expression, HasText); }

bool MakesText(const Expression& expression) {
  // A lambda's body is no operand, but works on the call's operands.
  if (const duckdb::ListLambdaBindData* lambda = LambdaOf(expression)) return HasText(*lambda->lambda_expr);
  if (Calls(expression, {kTextsOfNumbers, "pg_json_each_text", "pg_jsonb_each_text", "pg_json_array_elements_text",
                         "pg_jsonb_array_elements_text"}))
    return true;
  if (expression.return_type.id() != duckdb::LogicalTypeId::VARCHAR || HasDocuments(expression.return_type))
    return false;
  if (Calls(expression, {"struct_extract"})) return false;
  return Calls(expression, {kOutput}) ||
         AnyOperand(expression, [](const Expression& operand) { return HasDocuments(operand.return_type); });
}

void FindTexts(duckdb::LogicalOperator& op, std::vector<const Expression*>& texts) {
  for (const auto& child : op.children) FindTexts(*child, texts);
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](Bound* root) {
    duckdb::ExpressionIterator::EnumerateExpression(*root, [&](Expression& part) {
      if (MakesText(part)) texts.push_back(&part);
    });
  });
}

void FindIdleCasts(Bound& part, std::vector<Bound*>& casts) {
  duckdb::ExpressionIterator::EnumerateChildren(*part, [&](Bound& operand) { FindIdleCasts(operand, casts); });
  if (IsWrittenCast(*part) && part->Cast<duckdb::BoundCastExpression>().child->return_type == part->return_type &&
      duckdb::TypeVisitor::Contains(part->return_type, duckdb::LogicalTypeId::DECIMAL)) {
    casts.push_back(&part);
  }
}

// Inner ones come first.
void FindIdleCasts(duckdb::LogicalOperator& op, std::vector<Bound*>& casts) {
  for (const auto& child : op.children) FindIdleCasts(*child, casts);
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](Bound* root) { FindIdleCasts(*root, casts); });
}

}  // namespace

void DropIdleCasts(duckdb::LogicalOperator& plan) {
  std::vector<Bound*> casts;
  FindIdleCasts(plan, casts);
  if (casts.empty()) return;
  plan.ResolveOperatorTypes();
  PlaceFinder places;
  places.Visit(plan);
  for (Bound* cast : casts) {
    Bound& operand = (*cast)->Cast<duckdb::BoundCastExpression>().child;
    if (places.Of(*operand) == Places()) *cast = std::move(operand);
  }
}

void AddLostPlaces(Rules& rules) {
  duckdb::ScalarFunction mark(kAnyPlaces, {LogicalType::ANY}, LogicalType::ANY, duckdb::ScalarFunction::NopFunction);
  mark.bind = [](duckdb::ClientContext&, duckdb::ScalarFunction& bound, Arguments& arguments) {
    bound.return_type = arguments[0]->return_type;
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  rules.Add(mark);
  mark.name = kDeclaredPlaces;
  rules.Add(mark);
}

bool HasTextOfLostPlaces(duckdb::LogicalOperator& plan) {
  std::vector<const Expression*> texts;
  FindTexts(plan, texts);
  if (texts.empty()) return false;
  plan.ResolveOperatorTypes();
  PlaceFinder places;
  places.Visit(plan);
  return std::ranges::any_of(texts, [&](const Expression* text) {
    return AnyOperand(*text, [&](const Expression& number) { return !places.Of(number).are_shown(); });
  });
}

void RefuseTextOfLostPlaces(duckdb::LogicalOperator& plan) {
  if (!HasTextOfLostPlaces(plan)) return;
  throw Error(sqlstate::kNotSupported,
              "a numeric whose places differ from row to row cannot become text here; say how many it has with "
              "round(x, 2), trim_scale(x) or to_char");
}

}  // namespace varve::sql::dialect

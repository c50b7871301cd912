#include "sql/dialect/numbers/lost_places.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "base/error.h"
#include "embedded/jsonb.h"
#include "embedded/numeric_type.h"
#include "sql/dialect/numbers/column_facts.h"
#include "sql/dialect/numbers/column_scales.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/text_output.h"

namespace varve::sql::dialect {
namespace {

using duckdb::Expression;
using duckdb::LogicalType;

enum class Places : uint8_t { kKnown, kLost };

std::string_view NameOf(const Expression& expression) {
  if (const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression)) return call->function.name;
  if (const auto* call = dynamic_cast<const duckdb::BoundAggregateExpression*>(&expression)) return call->function.name;
  const auto* window = dynamic_cast<const duckdb::BoundWindowExpression*>(&expression);
  return window && window->aggregate ? std::string_view(window->aggregate->name) : "";
}

bool Calls(const Expression& expression, std::initializer_list<std::string_view> names) {
  return std::ranges::contains(names, NameOf(expression));
}

bool IsDocument(const LogicalType& type) { return type.IsJSONType() || embedded::IsJsonb(type); }

bool HasDocuments(const LogicalType& type) { return duckdb::TypeVisitor::Contains(type, IsDocument); }

int AllPlacesIn(const LogicalType& type) {
  int places = 0;
  duckdb::TypeVisitor::Contains(type, [&](const LogicalType& part) {
    if (part.id() == duckdb::LogicalTypeId::DECIMAL) places += DigitsOf(part).places;
    return false;
  });
  return places;
}

bool AnyOperand(const Expression& expression, const auto& test) {
  bool found = false;
  duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                [&](const Expression& operand) { found = found || test(operand); });
  return found;
}

bool IsNull(const Expression& value) {
  if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value)) return IsNull(*cast->child);
  const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&value);
  return constant ? constant->value.IsNull() : value.return_type == LogicalType::SQLNULL;
}

// Null unless it is a cast that only gave its operand the places of its neighbours.
const Expression* UnderAddedPlaces(const Expression& number) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&number);
  if (cast == nullptr || IsWrittenCast(*cast)) return nullptr;
  const LogicalType& before = cast->child->return_type;
  const bool had_numbers = duckdb::TypeVisitor::Contains(before, [](const auto& part) { return part.IsNumeric(); });
  return had_numbers && AllPlacesIn(before) < AllPlacesIn(cast->return_type) ? cast->child.get() : nullptr;
}

bool MakesText(const Expression& expression);

bool HasText(const Expression& expression) { return MakesText(expression) || AnyOperand(expression, HasText); }

bool MakesText(const Expression& expression) {
  // A lambda's body is no operand, but works on the call's operands.
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
  const auto* lambda = call ? dynamic_cast<const duckdb::ListLambdaBindData*>(call->bind_info.get()) : nullptr;
  if (lambda && lambda->lambda_expr) return HasText(*lambda->lambda_expr);
  if (expression.return_type.id() != duckdb::LogicalTypeId::VARCHAR || IsDocument(expression.return_type)) return false;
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

class PlaceFinder : public ColumnFacts<Places> {
 public:
  bool AreLost(const Expression& value) const {
    const LogicalType& type = value.return_type;
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value)) {
      return OfColumn(column->binding).value_or(OfStored(type)) == Places::kLost;
    }
    if (IsStored(value)) return OfStored(type) == Places::kLost;
    if (!duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::DECIMAL)) {
      // DuckDB's own functions make documents in its own way.
      return HasDocuments(type) && AnyOperand(value, [&](const Expression& part) {
               return (Calls(value, {kToJson}) || HasDocuments(part.return_type)) && AreLost(part);
             });
    }
    if (Calls(value, {kAnyPlaces}) || IsNull(value)) return false;
    if ((embedded::IsNumericType(type) && !Calls(value, {"min", "max"})) || UnderAddedPlaces(value)) return true;
    if (IsWrittenCast(value) || Calls(value, {"round", "trunc", "floor", "ceil", "ceiling", kNumericOfFloat})) {
      return false;
    }
    if (Calls(value, {"+", "-", "%", kCheckedRemainder, kNumericMultiply})) {
      return AnyOperand(value, [&](const Expression& operand) {
        const Expression* written = &operand;
        while (const Expression* inner = UnderAddedPlaces(*written)) written = inner;
        return AreLost(*written);
      });
    }
    // Our other functions of numerics give each value the places that its size calls for.
    return NameOf(value).starts_with("numeric_") ||
           AnyOperand(value, [&](const Expression& operand) { return AreLost(operand); });
  }

 private:
  // A table's column, or a field of one. The fields beside it have no bearing on its places.
  bool IsStored(const Expression& value) const {
    if (Calls(value, {"struct_extract"})) return IsStored(*value.Cast<duckdb::BoundFunctionExpression>().children[0]);
    const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value);
    return column != nullptr && !OfColumn(column->binding);
  }

  Places Of(const Expression& value) const override { return AreLost(value) ? Places::kLost : Places::kKnown; }
  Places OfStored(const LogicalType& type) const override {
    const auto has_no_declared_scale = [](const LogicalType& part) {
      return part.id() == duckdb::LogicalTypeId::DECIMAL && (embedded::IsNumericType(part) || HasInferredScale(part));
    };
    return duckdb::TypeVisitor::Contains(type, has_no_declared_scale) ? Places::kLost : Places::kKnown;
  }
  Places OfEither(Places one, Places other) const override { return std::max(one, other); }
};

}  // namespace

void AddLostPlaces(Rules& rules) {
  duckdb::ScalarFunction mark(kAnyPlaces, {LogicalType::ANY}, LogicalType::ANY, duckdb::ScalarFunction::NopFunction);
  mark.bind = [](duckdb::ClientContext&, duckdb::ScalarFunction& bound, Arguments& arguments) {
    bound.return_type = arguments[0]->return_type;
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  rules.Add(mark);
}

void RefuseTextOfLostPlaces(duckdb::LogicalOperator& plan) {
  std::vector<const Expression*> texts;
  FindTexts(plan, texts);
  if (texts.empty()) return;
  plan.ResolveOperatorTypes();
  PlaceFinder places;
  places.Visit(plan);
  for (const Expression* text : texts) {
    if (!AnyOperand(*text, [&](const Expression& number) { return places.AreLost(number); })) continue;
    throw Error(sqlstate::kNotSupported,
                "a numeric whose places differ from row to row cannot become text here; say how many it has with "
                "round(x, 2), trim_scale(x) or to_char");
  }
}

}  // namespace varve::sql::dialect

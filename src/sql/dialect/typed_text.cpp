#include "sql/dialect/typed_text.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/list.hpp>

#include <ranges>

#include "pgtypes/dimensions.h"
#include "sql/dialect/list_of_any.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/walk.h"

namespace varve::sql::dialect {
namespace {

using duckdb::Value;
using embedded::TextLength;

constexpr const char* kTypedText = "pg_typed_text";

// pg_typed_text(value, characters, is_padded)
Bound ResolveTypedText(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 3) return nullptr;
  const Value characters = ValueOf(connection, *arguments[1]).value_or(Value());
  const Value is_padded = ValueOf(connection, *arguments[2]).value_or(Value());
  if (characters.IsNull() || is_padded.IsNull()) return nullptr;
  const TextLength length{characters.GetValue<uint32_t>(), is_padded.GetValue<bool>()};
  const duckdb::LogicalType& type = arguments[0]->return_type;
  if (!IsText(pgtypes::InnermostElement(type))) return std::move(arguments[0]);
  if (const auto* constant = dynamic_cast<duckdb::BoundConstantExpression*>(arguments[0].get());
      constant && IsText(type) && !length.is_padded) {
    return duckdb::make_uniq<TypedText>(constant->value, length);
  }
  return BindFit(connection, std::move(arguments[0]), length);
}

// Without the calls that other rules put around the operand of unnest.
Syntax& WrittenArray(Syntax& operand) {
  auto* around = AsCall(operand, {"pg_pair_with_places", "pg_elements"});
  return around && around->children.size() == 1 ? WrittenArray(around->children[0]) : operand;
}

// Takes the type off an array that has one, and gives it to the element.
void PassType(Syntax& operand, Syntax& element) {
  Syntax& array = WrittenArray(operand);
  auto* typed = AsCall(array, {kTypedText});
  if (typed == nullptr || typed->children.size() != 3) return;
  duckdb::vector<Syntax> operands = std::move(typed->children);
  array = std::move(operands[0]);
  std::string alias = std::exchange(element->alias, {});
  // The binder would not find the unnest of an ANY once it is an operand.
  if (AsCall(element, {"unnest"}) && !element->GetQueryLocation().IsValid()) element->SetAlias(kListOfAny);
  operands[0] = std::move(element);
  element = duckdb::make_uniq<duckdb::FunctionExpression>(kTypedText, std::move(operands));
  element->alias = std::move(alias);
}

void TypeElement(Syntax& expression) {
  auto* call = AsCall(expression, {"unnest", "pg_element"});
  if (call == nullptr || call->children.size() != 1) return;
  Syntax& operand = call->children[0];
  if (call->function_name != "pg_element") return PassType(operand, expression);
  if (auto* computed = AsCall(operand, {"pg_subscript"}); computed && !computed->children.empty()) {
    PassType(computed->children[0], expression);
  } else if (operand->GetExpressionType() == duckdb::ExpressionType::ARRAY_EXTRACT) {
    PassType(operand->Cast<duckdb::OperatorExpression>().children.at(0), expression);
  }
}

bool HasTextTypeOutsideLambdas(const duckdb::ParsedExpression& value) {
  const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&value);
  if (call && call->function_name == kTypedText) return true;
  if (call && call->function_name == embedded::kFitTextFunction && call->children.size() == 3) {
    const auto* is_padded = dynamic_cast<const duckdb::ConstantExpression*>(call->children[2].get());
    if (is_padded && is_padded->value == Value::BOOLEAN(true)) return true;
  }
  bool found = false;
  if (value.GetExpressionClass() != duckdb::ExpressionClass::LAMBDA) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(
        value, [&](const duckdb::ParsedExpression& part) { found = found || HasTextTypeOutsideLambdas(part); });
  }
  return found;
}

// In FROM the binder keeps only the value of a constant, which has no such type. A subquery stays in the plan.
void KeepInPlan(Syntax& array) {
  if (!array->IsScalar() || !HasTextTypeOutsideLambdas(*array)) return;
  auto select = duckdb::make_uniq<duckdb::SelectNode>();
  select->select_list.push_back(std::move(array));
  select->from_table = duckdb::make_uniq<duckdb::EmptyTableRef>();
  auto subquery = duckdb::make_uniq<duckdb::SubqueryExpression>();
  subquery->subquery_type = duckdb::SubqueryType::SCALAR;
  subquery->subquery = duckdb::make_uniq<duckdb::SelectStatement>();
  subquery->subquery->node = std::move(select);
  array = std::move(subquery);
}

// The rules for sets have made unnest(...) in FROM a subquery with a column for each array.
void TypeUnnested(Table& table) {
  const auto* subquery = dynamic_cast<duckdb::SubqueryRef*>(table.get());
  auto* select = subquery ? dynamic_cast<duckdb::SelectNode*>(subquery->subquery->node.get()) : nullptr;
  const auto* rows = select ? dynamic_cast<duckdb::TableFunctionRef*>(select->from_table.get()) : nullptr;
  auto* call = rows && rows->alias == kValueOfSet ? AsCall(rows->function, {"unnest"}) : nullptr;
  if (call == nullptr || call->children.size() != 1 || select->select_list.empty()) return;
  if (auto* all = dynamic_cast<duckdb::StarExpression*>(select->select_list[0].get())) {
    for (auto& [name, value] : all->replace_list) PassType(call->children[0], value);
  } else if (auto* arrays = AsCall(call->children[0], {"list_zip"})) {
    for (auto [array, column] : std::views::zip(arrays->children, select->select_list)) PassType(array, column);
  }
  KeepInPlan(call->children[0]);
}

}  // namespace

duckdb::unique_ptr<duckdb::Expression> TypedText::Copy() const {
  auto copy = duckdb::make_uniq<TypedText>(value, length);
  copy->CopyProperties(*this);
  return copy;
}

Syntax WithTextType(Syntax value, TextLength length) {
  return MakeCall(kTypedText, std::move(value), MakeConstant(Value::UINTEGER(length.characters)),
                  MakeConstant(Value::BOOLEAN(length.is_padded)));
}

Bound BindFit(duckdb::ClientContext& connection, Bound value, TextLength length) {
  return BindCall(connection, embedded::kFitTextFunction, std::move(value),
                  BindConstant(Value::UINTEGER(length.characters)), BindConstant(Value::BOOLEAN(length.is_padded)));
}

bool EndsWithSpace(const Value& value) {
  if (value.IsNull()) return false;
  if (value.type().id() == duckdb::LogicalTypeId::LIST)
    return std::ranges::any_of(duckdb::ListValue::GetChildren(value), EndsWithSpace);
  return value.type() == duckdb::LogicalType::VARCHAR && duckdb::StringValue::Get(value).ends_with(' ');
}

bool HasTextType(Syntax& array) { return AsCall(WrittenArray(array), {kTypedText}) != nullptr; }

void TypeTextParameters(duckdb::SQLStatement& statement, const TextParameters& parameters) {
  const auto in_expression = [&](Syntax& expression) {
    const auto* parameter = dynamic_cast<const duckdb::ParameterExpression*>(expression.get());
    const auto found = parameter ? parameters.find(parameter->identifier) : parameters.end();
    if (found == parameters.end()) return TypeElement(expression);
    std::string alias = std::exchange(expression->alias, {});
    expression = WithTextType(std::move(expression), found->second);
    expression->alias = std::move(alias);
  };
  Walk{.expression = in_expression, .table = TypeUnnested}.Over(statement);
}

void AddTypedText(Rules& rules) {
  rules.Add(kTypedText, ResolveTypedText);
  rules.OnExpression(TypeElement);
  rules.OnTable(TypeUnnested);
}

}  // namespace varve::sql::dialect

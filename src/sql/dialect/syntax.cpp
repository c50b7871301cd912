#include "sql/dialect/syntax.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/query_node/select_node.hpp>

#include <absl/strings/strip.h>

#include <algorithm>

namespace varve::sql::dialect {
namespace {

constexpr std::string_view kReplacingPrefix = "pg:";

}  // namespace

std::string Replacing(std::string_view written) { return std::string(kReplacingPrefix).append(written); }

std::string_view WrittenName(std::string_view function) { return absl::StripPrefix(function, kReplacingPrefix); }

duckdb::FunctionExpression* AsCall(const Syntax& expression, std::initializer_list<std::string_view> names) {
  if (expression->GetExpressionClass() != duckdb::ExpressionClass::FUNCTION) return nullptr;
  auto& call = expression->Cast<duckdb::FunctionExpression>();
  return std::ranges::contains(names, WrittenName(call.function_name)) ? &call : nullptr;
}

std::optional<AggregateCall> AsAggregateCall(const Syntax& expression, std::string_view name) {
  if (duckdb::FunctionExpression* call = AsCall(expression, {name})) return {{call->function_name, call->children}};
  auto* window = dynamic_cast<duckdb::WindowExpression*>(expression.get());
  if (window && WrittenName(window->function_name) == name) return {{window->function_name, window->children}};
  return std::nullopt;
}

const std::string* TextOf(const duckdb::ParsedExpression& expression) {
  const auto* constant = dynamic_cast<const duckdb::ConstantExpression*>(&expression);
  const bool is_text = constant && !constant->value.IsNull() && constant->value.type() == duckdb::LogicalType::VARCHAR;
  return is_text ? &duckdb::StringValue::Get(constant->value) : nullptr;
}

Syntax* ArrayOfAny(duckdb::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::SUBQUERY) return nullptr;
  auto& any = expression.Cast<duckdb::SubqueryExpression>();
  auto* select = dynamic_cast<duckdb::SelectNode*>(any.subquery->node.get());
  const bool is_bare = any.subquery_type == duckdb::SubqueryType::ANY && select && select->select_list.size() == 1 &&
                       select->from_table->type == duckdb::TableReferenceType::EMPTY_FROM && !select->where_clause &&
                       !select->having && !select->qualify && !select->sample && select->modifiers.empty();
  duckdb::FunctionExpression* call = is_bare ? AsCall(select->select_list[0], {"unnest"}) : nullptr;
  return call && call->children.size() == 1 ? call->children.data() : nullptr;
}

// As for the binder, only the parser's own unnest has no place in the text.
bool IsWrittenAsSubquery(const duckdb::ParsedExpression& any) {
  return any.Cast<duckdb::SubqueryExpression>().subquery->node->GetSelectList().at(0)->GetQueryLocation().IsValid();
}

Syntax MakeUnnest(Syntax list) {
  const duckdb::optional_idx place = list->GetQueryLocation();
  Syntax rows = MakeCall("unnest", std::move(list));
  rows->SetQueryLocation(place.IsValid() ? place.GetIndex() : 0);
  return rows;
}

Syntax MakeConstant(duckdb::Value value) { return duckdb::make_uniq<duckdb::ConstantExpression>(std::move(value)); }

Syntax MakeTransform(Syntax list, const std::string& element, Syntax body) {
  return MakeCall("list_transform", std::move(list),
                  duckdb::make_uniq<duckdb::LambdaExpression>(duckdb::vector<std::string>{element}, std::move(body)));
}

}  // namespace varve::sql::dialect

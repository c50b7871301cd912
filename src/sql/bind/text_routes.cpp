#include "sql/bind/text_routes.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/comparison_form.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/null_result.hpp>

#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/text_lengths.h"
#include "sql/dialect/typed_text.h"

namespace varve::sql {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::BoundWindowExpression;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;

TextRoute RouteOfFunction(std::string_view name) {
  using enum TextRoute;
  const auto is = [&](std::initializer_list<std::string_view> names) { return std::ranges::contains(names, name); };
  if (is({"least", "greatest", "min", "max", "first", "last", "any_value", "mode", "quantile_disc"})) return kChooses;
  if (is({"list_value", "array_agg"})) return kGathers;
  if (is({"flatten", "pg_unless_all_null", "pg_unless_empty", "array_slice", "list_slice", "list_concat", "array_cat",
          "list_sort", "array_sort", "list_distinct", "array_distinct"}))
    return kJoins;
  if (is({"row", "struct_pack", "list_zip"})) return kMakesRow;
  if (is({"array_extract", "list_extract", "struct_extract", "struct_extract_at"})) return kTakesPart;
  if (is({"@>", "<@", "&&", "list_has_all", "list_has_any", "list_position", "array_position", "list_contains",
          "array_contains"}))
    return kCompares;
  if (is({"~~", "!~~", "~~*", "!~~*", "like_escape", "not_like_escape", "ilike_escape", "not_ilike_escape", "prefix",
          "suffix", "contains", "regexp_matches", "pg_check_regex_text", "strlen"}))
    return kMatches;
  if (is({"concat_ws", "pg_format"})) return kFormats;
  if (is({"concat", "to_json", "pg_to_json", "row_to_json", "array_to_json"})) return kShows;
  if (is({"json_object", "json_array", "json_quote"})) return kEmbeds;
  if (is({"len", "length", "array_length", "pg_dimension", "typeof", dialect::kTypeOfText, "pg_output"}))
    return kMeasures;
  return is({"count", "approx_count_distinct", "hash", "list_aggr", "list_aggregate", "map", "arg_min", "arg_max",
             "min_by", "max_by"})
             ? kTakesText
             : kUnlisted;
}

// Only how its arrays and rows are nested, without their names and their other parts' types.
duckdb::LogicalType NestingOf(const duckdb::LogicalType& type) {
  return duckdb::TypeVisitor::VisitReplace(type, [](const duckdb::LogicalType& part) -> duckdb::LogicalType {
    if (!part.IsNested()) return duckdb::LogicalType::BOOLEAN;
    if (part.id() != duckdb::LogicalTypeId::STRUCT) return part;
    auto fields = duckdb::StructType::GetChildTypes(part);
    for (auto& field : fields) field.first.clear();
    return duckdb::LogicalType::STRUCT(std::move(fields));
  });
}

// The binder compares a row with a jsonb or an interval by such a form. Mostly that leaves its texts where they are.
bool IsFormWithSameTexts(Expression& expression) {
  const auto* form = AsCall(expression, {duckdb::ComparisonFormFun::Name});
  return form != nullptr && NestingOf(form->return_type) == NestingOf(form->children[0]->return_type);
}

// Of an aggregate or a window function. Empty for anything else.
Operands ArgumentsOfRows(Expression& call) {
  if (auto* aggregate = dynamic_cast<BoundAggregateExpression*>(&call)) return EachOf(aggregate->children);
  auto* window = dynamic_cast<BoundWindowExpression*>(&call);
  return window ? EachOf(window->children) : Operands();
}

// Of collated texts, and of arrays and rows that need a form, the binder turns min and max into these. Their second
// argument only orders the rows, so it does not matter what has been put around it.
bool PicksByKey(Expression& expression) {
  const duckdb::LogicalType& type = expression.return_type;
  return dialect::Calls(expression, {"arg_min", "arg_max"}) &&
         (type.IsNested() || !duckdb::StringType::GetCollation(type).empty()) &&
         ArgumentsOfRows(expression).size() == 2;
}

// Where values need a form, the binder gathers them in a list, and aggregates that. Unlisted for any other expression,
// and unless it gives one of the elements or several.
TextRoute RouteOfListAggregate(Expression& expression) {
  const auto* call = AsCall(expression, {duckdb::ListOnFormsFun::Name, "list_aggregate"});
  if (call == nullptr || call->children[0]->return_type.id() != duckdb::LogicalTypeId::LIST)
    return TextRoute::kUnlisted;
  const duckdb::LogicalType& element = duckdb::ListType::GetChildType(call->children[0]->return_type);
  if (!element.IsNested()) return TextRoute::kUnlisted;
  if (call->return_type == element) return TextRoute::kTakesPart;
  return call->return_type == duckdb::LogicalType::LIST(element) ? TextRoute::kJoins : TextRoute::kUnlisted;
}

}  // namespace

Operands EachOf(Expressions& operands) {
  Operands all;
  for (ExpressionPtr& operand : operands) all.push_back(&operand);
  return all;
}

TextRoute RouteOf(Expression& expression) {
  if (IsFormWithSameTexts(expression)) return TextRoute::kJoins;
  if (PicksByKey(expression)) return TextRoute::kChooses;
  if (const TextRoute route = RouteOfListAggregate(expression); route != TextRoute::kUnlisted) return route;
  if (dialect::Calls(expression, {"list"}) && (*InputsOf(expression).at(0))->return_type.IsNested())
    return TextRoute::kGathers;
  if (dialect::Calls(expression, {"quantile_disc"}) &&
      expression.return_type == duckdb::LogicalType::LIST((*InputsOf(expression).at(0))->return_type))
    return TextRoute::kGathers;
  if (const std::string_view name = dialect::NameOf(expression); !name.empty()) return RouteOfFunction(name);
  const ExpressionClass kind = expression.GetExpressionClass();
  if (kind == ExpressionClass::BOUND_CASE || kind == ExpressionClass::BOUND_WINDOW) return TextRoute::kChooses;
  if (kind == ExpressionClass::BOUND_COMPARISON || kind == ExpressionClass::BOUND_BETWEEN) return TextRoute::kCompares;
  switch (expression.GetExpressionType()) {
    using enum ExpressionType;
    case OPERATOR_COALESCE:
      return TextRoute::kChooses;
    case COMPARE_IN:
    case COMPARE_NOT_IN:
      return TextRoute::kCompares;
    case OPERATOR_IS_NULL:
    case OPERATOR_IS_NOT_NULL:
      return TextRoute::kMeasures;
    case BOUND_UNNEST:
      return TextRoute::kTakesPart;
    default:
      return TextRoute::kUnlisted;
  }
}

Operands InputsOf(Expression& expression) {
  if (PicksByKey(expression)) return {ArgumentsOfRows(expression)[0]};
  if (dynamic_cast<BoundAggregateExpression*>(&expression) || dynamic_cast<BoundWindowExpression*>(&expression))
    return ArgumentsOfRows(expression);
  Operands all;
  duckdb::ExpressionIterator::EnumerateChildren(expression, [&](ExpressionPtr& operand) { all.push_back(&operand); });
  return all;
}

Operands KeysOf(Expression& expression) {
  Operands keys;
  const auto add = [&](duckdb::vector<duckdb::BoundOrderByNode>& orders) {
    for (duckdb::BoundOrderByNode& order : orders) keys.push_back(&order.expression);
  };
  bool is_distinct = false;
  if (auto* aggregate = dynamic_cast<BoundAggregateExpression*>(&expression)) {
    is_distinct = aggregate->IsDistinct();
    if (aggregate->order_bys) add(aggregate->order_bys->orders);
  } else if (auto* window = dynamic_cast<BoundWindowExpression*>(&expression)) {
    is_distinct = window->distinct;
    keys = EachOf(window->partitions);
    add(window->orders);
    add(window->arg_orders);
  }
  if (PicksByKey(expression)) keys.push_back(ArgumentsOfRows(expression)[1]);
  // Texts that differ only in their padding are neighbours in a sorted array, so that needs no trimmed keys.
  const bool sorts_nested = dialect::Calls(expression, {"list_sort", "array_sort"}) &&
                            expression.return_type != duckdb::LogicalType::LIST(duckdb::LogicalType::VARCHAR);
  if (is_distinct || sorts_nested || RouteOfListAggregate(expression) != TextRoute::kUnlisted ||
      dialect::Calls(expression, {"least", "greatest", "min", "max", "mode", "quantile_disc"})) {
    keys.append_range(InputsOf(expression));
  }
  return keys;
}

Operands KeysOf(duckdb::LogicalOperator& op) {
  Operands keys;
  if (op.type == duckdb::LogicalOperatorType::LOGICAL_DISTINCT ||
      op.type == duckdb::LogicalOperatorType::LOGICAL_ORDER_BY)
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* key) { keys.push_back(key); });
  return keys;
}

Operands ChoicesOf(Expression& value) {
  if (!dialect::IsText(value.return_type) && !value.return_type.IsNested()) return {};
  if (RouteOf(value) != TextRoute::kChooses) return {};
  if (auto* cases = dynamic_cast<duckdb::BoundCaseExpression*>(&value)) {
    Operands choices{&cases->else_expr};
    for (duckdb::BoundCaseCheck& check : cases->case_checks) choices.push_back(&check.then_expr);
    return choices;
  }
  Operands choices = InputsOf(value);
  auto* window = dynamic_cast<BoundWindowExpression*>(&value);
  if (window || value.GetExpressionClass() == ExpressionClass::BOUND_AGGREGATE) choices = {choices.at(0)};
  if (window && window->default_expr) choices.push_back(&window->default_expr);
  return choices;
}

duckdb::BoundComparisonExpression* TestOfNullif(Expression& expression) {
  auto* cases = dynamic_cast<duckdb::BoundCaseExpression*>(&expression);
  if (!cases || cases->else_expr->GetAlias() != dialect::kTextOfNullif) return nullptr;
  return dynamic_cast<duckdb::BoundComparisonExpression*>(cases->case_checks[0].when_expr.get());
}

bool KeepsDeclaredLength(Expression& expression) {
  const ExpressionClass kind = expression.GetExpressionClass();
  if (kind == ExpressionClass::BOUND_WINDOW || kind == ExpressionClass::BOUND_UNNEST) return false;
  // The binder takes a scalar subquery's value with first.
  return dialect::NameOf(expression).empty() ||
         dialect::Calls(expression, {"list_value", "pg_unless_empty", "array_slice", "array_extract", "least",
                                     "greatest", "first", embedded::kFitTextFunction});
}

duckdb::BoundFunctionExpression* AsCall(Expression& expression, std::initializer_list<std::string_view> names) {
  auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
  return call && std::ranges::contains(names, call->function.name) ? call : nullptr;
}

// Such a cast has the place of its operand.
const Expression& AsWritten(const Expression& value) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value);
  return cast != nullptr && cast->GetQueryLocation() == cast->child->GetQueryLocation() ? *cast->child : value;
}

bool IsReference(const Expression& value) {
  return value.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF ||
         value.GetExpressionClass() == ExpressionClass::BOUND_REF;
}

bool IsLiteral(const Expression& value) {
  const Expression& written = AsWritten(value);
  const ExpressionClass kind = written.GetExpressionClass();
  return (kind == ExpressionClass::BOUND_CONSTANT || kind == ExpressionClass::BOUND_PARAMETER) &&
         !dynamic_cast<const dialect::TypedText*>(&written) && !dynamic_cast<const duckdb::NullTextResult*>(&written);
}

bool HasNoValue(Expression& expression) {
  if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression)) return HasNoValue(*cast->child);
  if (auto* fit = AsCall(expression, {embedded::kFitTextFunction})) return HasNoValue(*fit->children[0]);
  const auto* constant = dynamic_cast<duckdb::BoundConstantExpression*>(&expression);
  if (constant == nullptr) return AsCall(expression, {"error"}) != nullptr;
  const duckdb::Value& value = constant->value;
  return value.IsNull() ||
         (value.type().id() == duckdb::LogicalTypeId::LIST && duckdb::ListValue::GetChildren(value).empty());
}

}  // namespace varve::sql

#include "sql/dialect/numbers/array_places.h"

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include "catalog/stored_places.h"
#include "embedded/numeric_type.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/nested_text.h"
#include "pgtypes/parameter.h"
#include "sql/dialect/numbers/lost_places.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/numbers/row_places.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Value;

constexpr const char* kNumberField = "__number";

// Of a number's text, or of lists of those. Notes the fewest.
Value PlacesOfTexts(const Value& texts, int& fewest) {
  if (texts.type().id() != duckdb::LogicalTypeId::LIST) {
    if (texts.IsNull()) return Value(LogicalType::INTEGER);
    const int places = catalog::PlacesOfText(texts.ToString());
    fewest = std::min(fewest, places);
    return Value::INTEGER(places);
  }
  const LogicalType element = PlacesOfTexts(Value(duckdb::ListType::GetChildType(texts.type())), fewest).type();
  if (texts.IsNull()) return Value(LogicalType::LIST(element));
  duckdb::vector<Value> all;
  for (const Value& text : duckdb::ListValue::GetChildren(texts)) all.push_back(PlacesOfTexts(text, fewest));
  return Value::LIST(element, std::move(all));
}

// As the binder would, but with the places of what is in quotes.
void ReadQuotedArray(duckdb::ClientContext& connection, Bound& operand, const LogicalType& target, bool tries) {
  const auto* quoted = dynamic_cast<const duckdb::BoundConstantExpression*>(operand.get());
  if (tries || !quoted || !IsText(quoted->return_type) || quoted->value.IsNull() || !IsArrayOfNumerics(target)) return;
  const std::string text = duckdb::StringValue::Get(quoted->value);
  Value array = pgtypes::QuotedValue(text, target, connection);
  if (!IsArrayOfNumerics(array.type())) return;
  if (auto places = UnevenPlaces(pgtypes::QuotedValue(text, pgtypes::WithTextLeaves(target), connection), array.type()))
    operand = BindCall(connection, kGivenPlaces, BindConstant(std::move(array)), BindConstant(*std::move(places)));
}

// The binder computes it at once, so it will be no part of the statement's plan.
void FollowPlacesWithin(duckdb::ClientContext& connection, Bound& constant) {
  const auto binder = duckdb::Binder::CreateBinder(connection);
  duckdb::unique_ptr<duckdb::LogicalOperator> plan =
      duckdb::make_uniq<duckdb::LogicalProjection>(binder->GenerateTableIndex(), ArgumentsOf(std::move(constant)));
  plan->AddChild(duckdb::make_uniq<duckdb::LogicalDummyScan>(binder->GenerateTableIndex()));
  FollowRowPlaces(*binder, plan);
  RefuseTextOfLostPlaces(*plan);
  constant = std::move(plan->expressions[0]);
}

// In FROM, the binder keeps only the value of a constant array. So each number of an uneven one is paired with its
// places.
Bound ResolvePairs(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const LogicalType type = arguments[0]->return_type;
  if (type.id() != LogicalTypeId::LIST || !arguments[0]->IsScalar()) return std::move(arguments[0]);
  if (arguments[0]->IsFoldable()) FollowPlacesWithin(connection, arguments[0]);
  if (duckdb::ListType::GetChildType(type).id() != LogicalTypeId::DECIMAL) return std::move(arguments[0]);
  const Places known = PlaceFinder().Of(*arguments[0]);
  // The type of a quotient tells by itself that its places are lost.
  if (known.are_shown() || (known.are_lost && embedded::IsNumericType(duckdb::ListType::GetChildType(type))))
    return std::move(arguments[0]);
  duckdb::child_list_t<LogicalType> fields{{kNumberField, duckdb::ListType::GetChildType(type)}};
  if (Bound places = known.are_lost ? nullptr : PlacesOfConstantArray(connection, *arguments[0])) {
    arguments.push_back(std::move(places));
    fields.emplace_back("places", LogicalType::INTEGER);
  }
  return BindCast(connection, BindCall(connection, "list_zip", std::move(arguments)),
                  LogicalType::LIST(LogicalType::STRUCT(std::move(fields))));
}

// Makes a number of such a pair again, and leaves any other element as it is.
Bound ResolveNumber(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const LogicalType type = arguments[0]->return_type;
  if (type.id() != LogicalTypeId::STRUCT || duckdb::StructType::GetChildName(type, 0) != kNumberField)
    return std::move(arguments[0]);
  const auto field = [&](int64_t place) {
    if (std::cmp_greater(place, duckdb::StructType::GetChildCount(type)))
      return BindConstant(Value(LogicalType::INTEGER));
    return BindCall(connection, "struct_extract_at", arguments[0]->Copy(), BindConstant(Value::BIGINT(place)));
  };
  return BindCall(connection, kGivenPlaces, field(1), field(2));
}

}  // namespace

bool IsArrayOfNumerics(const LogicalType& type) {
  if (type.id() != LogicalTypeId::LIST || !type.AuxInfo()) return false;
  const LogicalType& element = duckdb::ListType::GetChildType(type);
  return (element.id() == LogicalTypeId::DECIMAL && element.AuxInfo()) || IsArrayOfNumerics(element);
}

Value PlacesOfEach(const Value& numbers) {
  int fewest = 0;
  return PlacesOfTexts(numbers, fewest);
}

std::optional<Value> UnevenPlaces(const Value& texts, const LogicalType& type) {
  const int most = duckdb::DecimalType::GetScale(pgtypes::InnermostElement(type));
  int fewest = most;
  Value places = PlacesOfTexts(texts, fewest);
  return fewest < most ? std::optional(std::move(places)) : std::nullopt;
}

void AddArrayPlaces(Rules& rules) {
  duckdb::ScalarFunction mark(kGivenPlaces, {LogicalType::ANY, LogicalType::ANY}, LogicalType::ANY,
                              duckdb::ScalarFunction::NopFunction);
  mark.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  mark.bind = [](duckdb::ClientContext&, duckdb::ScalarFunction& bound, Arguments& arguments) {
    bound.return_type = arguments[0]->return_type;
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  rules.Add(mark);
  rules.OnCast(ReadQuotedArray);
  rules.Add("pg_pair_with_places", ResolvePairs);
  rules.Add("pg_number_of_pair", ResolveNumber);
}

}  // namespace varve::sql::dialect

#include "sql/dialect/numbers/place_finder.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "catalog/stored_places.h"
#include "embedded/jsonb.h"
#include "embedded/numeric_type.h"
#include "pgtypes/dimensions.h"
#include "sql/dialect/lambdas.h"
#include "sql/dialect/numbers/array_places.h"
#include "sql/dialect/numbers/column_scales.h"
#include "sql/dialect/numbers/inner_places.h"
#include "sql/dialect/numbers/lost_places.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/placed_numbers.h"
#include "sql/dialect/syntax.h"
#include "sql/dialect/text_output.h"
#include "sql/table_scan.h"

namespace varve::sql::dialect {
namespace {

using duckdb::Expression;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;

int AllPlacesIn(const LogicalType& type) {
  int places = 0;
  duckdb::TypeVisitor::Contains(type, [&](const LogicalType& part) {
    if (part.id() == LogicalTypeId::DECIMAL) places += DigitsOf(part).places;
    return false;
  });
  return places;
}

const duckdb::Value* ConstantUnderCasts(const Expression& value) {
  if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value))
    return ConstantUnderCasts(*cast->child);
  const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&value);
  return constant ? &constant->value : nullptr;
}

// DuckDB gives the error() that guards a scalar subquery the subquery's type.
bool HasNoValue(const Expression& value) {
  if (Calls(value, {"error"})) return true;
  const duckdb::Value* constant = ConstantUnderCasts(value);
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value);
  return constant ? constant->IsNull() : cast && cast->child->return_type == LogicalType::SQLNULL;
}

bool HasPlaces(const Expression& value) {
  const LogicalType& type = value.return_type;
  return (type == PlacedType() || duckdb::TypeVisitor::Contains(type, LogicalTypeId::DECIMAL)) && !HasNoValue(value);
}

bool OnlyWidens(const Expression& number) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&number);
  if (cast == nullptr || IsWrittenCast(*cast)) return false;
  const LogicalType& before = cast->child->return_type;
  const bool was_exact = duckdb::TypeVisitor::Contains(before, [](const auto& part) { return IsExact(KindOf(part)); });
  return was_exact && AllPlacesIn(before) <= AllPlacesIn(cast->return_type);
}

bool EvensOutQuotedNumber(const Expression& array) {
  return Calls(array, {"list_value"}) && AnyOperand(array, [](const Expression& element) {
           const std::optional<int> places = PlacesInQuotes(element);
           return places && *places < AllPlacesIn(element.return_type);
         });
}

// Leaves out what only orders, filters or partitions its rows.
void ForEachInput(const Expression& value, const std::function<void(const Expression&)>& visit) {
  if (const auto* aggregate = dynamic_cast<const duckdb::BoundAggregateExpression*>(&value)) {
    if (!aggregate->children.empty()) visit(*aggregate->children[0]);
  } else if (const auto* window = dynamic_cast<const duckdb::BoundWindowExpression*>(&value)) {
    if (!window->children.empty()) visit(*window->children[0]);
    if (window->default_expr) visit(*window->default_expr);
  } else {
    duckdb::ExpressionIterator::EnumerateChildren(value, visit);
  }
}

// The zeros at the end of a stored number count. Where a table lacks them, as in an array, what needs them is refused.
Places InTable(Places of_type) { return of_type.are_of_value ? Places{.vary = true} : of_type; }

}  // namespace

Places PlaceFinder::Of(const Expression& value) const {
  const Places places = OfSteady(value);
  // To compute its places would draw it again.
  return !places.are_shown() && IsRandom(value) ? Places{.are_of_value = true, .are_lost = true} : places;
}

Places PlaceFinder::OfSteady(const Expression& value) const {
  const LogicalType& type = value.return_type;
  if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value))
    return OfColumn(column->binding).value_or(OfStored(type));
  if (IsStored(value)) return InTable(OfStored(type));
  if (Calls(value, {kTextsWithPlaces})) return {};
  if (!HasPlaces(value)) {
    // DuckDB's own functions make documents in its own way.
    return {.are_lost = HasDocuments(type) && AnyOperand(value, [&](const Expression& part) {
                          return (Calls(value, {kToJson}) || HasDocuments(part.return_type)) &&
                                 !OfSteady(part).are_shown();
                        })};
  }
  const bool drops_zeros = embedded::IsNumericType(pgtypes::InnermostElement(type));
  // PostgreSQL has no approximate quantiles, so any places will do for them.
  if (Calls(value, {kAnyPlaces, "approx_quantile", "reservoir_quantile"})) return {.are_of_value = drops_zeros};
  if (Calls(value, {kGivenPlaces}) || EvensOutQuotedNumber(value)) return {.vary = true};
  if (Calls(value, {kNumericOfFloat})) return {.are_of_value = drops_zeros, .are_lost = drops_zeros};
  if (FixesPlaces(value)) return {.vary = drops_zeros};
  if (Calls(value, {"+", "-", "*", "%", kCheckedRemainder, kNumericMultiply})) return OfArithmetic(value);

  Places places = OfOperands(value);
  const Expression& written = AsWritten(value);
  if (AllPlacesIn(written.return_type) < AllPlacesIn(type)) {
    (IsZero(written) && AllPlacesIn(type) <= kHarmlessPlaces ? places.zero_lacks_them : places.vary) = true;
  }
  // Our other functions of numerics give each value the places that its size calls for.
  places.vary |= NameOf(value).starts_with("numeric_") || IsVariance(value);
  const bool is_cast = value.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST;
  // A value keeps its own places in a column whose scale was inferred.
  places.vary |= is_cast && Calls(*value.Cast<duckdb::BoundCastExpression>().child, {kUnrounded});
  if (!places.vary && !is_cast && !AnyOperand(value, HasPlaces)) return OfStored(type);
  places.vary |= drops_zeros && (!places.are_of_value || Calls(value, {"sum"}));
  places.vary |= !places.are_shown() && IsArrayOfNumerics(type) && value.IsFoldable();
  return places;
}

Places PlaceFinder::OfOperands(const Expression& value) const {
  std::optional<Places> all;
  ForEachInput(value, [&](const Expression& input) {
    if (HasPlaces(input)) all = all ? OfEither(*all, OfSteady(input)) : OfSteady(input);
  });
  return all.value_or(Places());
}

Places PlaceFinder::OfArithmetic(const Expression& number) const {
  const bool is_product = Calls(number, {"*", kNumericMultiply});
  Places all{.vary = embedded::IsNumericType(number.return_type)};
  bool has_coarser_operand = false;
  ForEachInput(number, [&](const Expression& operand) {
    all = all | OfSteady(AsWritten(operand));
    has_coarser_operand |= AllPlacesIn(AsWritten(operand).return_type) < AllPlacesIn(number.return_type);
  });
  all.vary |= all.are_of_value || (all.zero_lacks_them && has_coarser_operand && !is_product);
  return all;
}

// A table's column, or a field of one. The fields beside it have no bearing on its places.
bool PlaceFinder::IsStored(const Expression& value) const {
  if (Calls(value, {"struct_extract"})) return IsStored(*value.Cast<duckdb::BoundFunctionExpression>().children[0]);
  const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value);
  return column != nullptr && scans_.contains(column->binding.table_index);
}

PlaceFinder::Facts PlaceFinder::OfScan(duckdb::LogicalGet& scan) const {
  scans_.insert(scan.table_index);
  Facts all;
  // Such as the array of unnest in FROM.
  const Places given =
      scan.children.empty() ? Places() : OfColumn(scan.children[0]->GetColumnBindings()[0]).value_or(Places());
  for (const LogicalType& type : std::span(scan.types).first(scan.types.size() - scan.projected_input.size())) {
    const catalog::pb::Column* column = TableColumnAt(scan, all.size());
    all.push_back(column && column->keeps_places() ? Places{.vary = true} : OfStored(type));
    if (column) all.back() = InTable(all.back());
    if (!scan.children.empty() && (AllPlacesIn(type) > 0 || HasDocuments(type))) all.back() = given;
  }
  return all;
}

Places PlaceFinder::OfStored(const LogicalType& type) const {
  const bool drops_zeros = duckdb::TypeVisitor::Contains(type, embedded::IsNumericType);
  const auto adds_zeros = [](const LogicalType& part) {
    return part.id() == LogicalTypeId::DECIMAL && HasInferredScale(part) && DigitsOf(part).places > 0;
  };
  return {.are_of_value = drops_zeros, .are_lost = drops_zeros || duckdb::TypeVisitor::Contains(type, adds_zeros)};
}

Places PlaceFinder::OfEither(Places one, Places other) const {
  return one | other | Places{.vary = one.are_of_value != other.are_of_value};
}

const catalog::pb::Column* TableColumnAt(duckdb::LogicalGet& scan, size_t place) {
  const auto* table = dynamic_cast<const TableScanData*>(scan.bind_data.get());
  const auto& read = scan.GetColumnIds();
  if (table == nullptr || place >= read.size() || read[place].IsVirtualColumn()) return nullptr;
  return &table->scan.columns(static_cast<int>(read[place].GetPrimaryIndex()));
}

std::string_view NameOf(const Expression& expression) {
  if (const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression)) return call->function.name;
  if (const auto* call = dynamic_cast<const duckdb::BoundAggregateExpression*>(&expression))
    return WrittenName(call->function.name);
  const auto* window = dynamic_cast<const duckdb::BoundWindowExpression*>(&expression);
  return window && window->aggregate ? WrittenName(window->aggregate->name) : "";
}

bool Calls(const Expression& expression, std::initializer_list<std::string_view> names) {
  return std::ranges::contains(names, NameOf(expression));
}

bool IsZero(const Expression& value) {
  const duckdb::Value* constant = ConstantUnderCasts(value);
  return constant && IsExact(KindOf(constant->type())) && DecimalOf(*constant).digits == 0;
}

bool IsVariance(const Expression& expression) {
  return embedded::IsNumericType(expression.return_type) &&
         Calls(expression, {"variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"});
}

bool FixesPlaces(const Expression& number) {
  return IsWrittenCast(number) || Calls(number, {"round", "trunc", "floor", "ceil", "ceiling", kDeclaredPlaces});
}

std::optional<int> PlacesInQuotes(const Expression& number) {
  const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&number);
  const auto* quoted = cast ? dynamic_cast<const duckdb::BoundConstantExpression*>(cast->child.get()) : nullptr;
  if (!quoted || IsWrittenCast(number) || !IsText(quoted->return_type) || quoted->value.IsNull()) return std::nullopt;
  return catalog::PlacesOfText(duckdb::StringValue::Get(quoted->value));
}

bool HasDocuments(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(
      type, [](const LogicalType& part) { return part.IsJSONType() || embedded::IsJsonb(part); });
}

const Expression& AsWritten(const Expression& number) {
  const Expression* written = &number;
  while (OnlyWidens(*written)) written = written->Cast<duckdb::BoundCastExpression>().child.get();
  return *written;
}

}  // namespace varve::sql::dialect

#include "sql/dialect/numbers/inner_routes.h"

#include <duckdb/function/scalar/struct_utils.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "sql/dialect/numbers/array_places.h"
#include "sql/dialect/numbers/inner_places.h"
#include "sql/dialect/numbers/operands.h"

namespace varve::sql::dialect {
namespace {

using duckdb::BoundCaseExpression;
using duckdb::BoundFunctionExpression;
using duckdb::Expression;
using duckdb::Value;

// How many of its first operands a call moves the numbers of, without looking at them. The others are positions.
size_t MovedOperands(const BoundFunctionExpression& call) {
  if (Calls(call, {"list_value", "list_concat", "array_cat", "flatten", "pg_unless_all_null", "pg_unless_empty", "row",
                   "struct_pack"}))
    return call.children.size();
  const bool takes_part = Calls(call, {"array_extract", "list_extract", "array_slice", "list_slice"});
  return takes_part && call.children[0]->return_type.id() == duckdb::LogicalTypeId::LIST ? 1 : 0;
}

}  // namespace

Bound InnerRoutes::Follow(const Expression& value) const {
  if (const auto* call = dynamic_cast<const BoundFunctionExpression*>(&value)) {
    Bound places = OfCall(*call);
    return places ? BindCast(connection_, std::move(places), TypeOfPlaces(value.return_type)) : nullptr;
  }
  return value.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST ? OfCast(value) : OfChoice(value.Copy());
}

Bound InnerRoutes::OfPart(const Expression& part) const {
  if (HasInnerPlaces(part.return_type)) return places_of_(part);
  if (!IsExact(KindOf(part.return_type))) return BindConstant(Value(TypeOfPlaces(part.return_type)));
  const std::optional<int> quoted = PlacesInQuotes(part);
  return quoted ? BindConstant(Value::INTEGER(*quoted)) : places_of_(part);
}

Bound InnerRoutes::OfCast(const Expression& cast) const {
  const Expression& operand = *cast.Cast<duckdb::BoundCastExpression>().child;
  const bool moves_nothing = HaveSameParts(operand.return_type, cast.return_type) &&
                             TypeOfPlaces(operand.return_type) == TypeOfPlaces(cast.return_type);
  return moves_nothing && &AsWritten(cast) != &cast ? places_of_(operand) : nullptr;
}

Bound InnerRoutes::OfChoice(Bound choice) const {
  const auto follow = [&](Bound& alternative) { alternative = places_of_(*alternative); };
  if (auto* cases = dynamic_cast<BoundCaseExpression*>(choice.get())) {
    for (duckdb::BoundCaseCheck& check : cases->case_checks) follow(check.then_expr);
    follow(cases->else_expr);
  } else if (choice->GetExpressionType() == duckdb::ExpressionType::OPERATOR_COALESCE) {
    std::ranges::for_each(choice->Cast<duckdb::BoundOperatorExpression>().children, follow);
  } else {
    return nullptr;
  }
  choice->return_type = TypeOfPlaces(choice->return_type);
  return choice;
}

Bound InnerRoutes::OfCall(const BoundFunctionExpression& call) const {
  const Arguments& operands = call.children;
  if (Calls(call, {kGivenPlaces})) return HasInnerPlaces(call.return_type) ? operands[1]->Copy() : nullptr;
  if (Calls(call, {"greatest", "least"})) return OfChoice(AsFirstEqual(call));
  if (const auto* field = dynamic_cast<const duckdb::StructExtractBindData*>(call.bind_info.get())) {
    return BindCall(connection_, "struct_extract_at", places_of_(*operands[0]),
                    BindConstant(Value::BIGINT(static_cast<int64_t>(field->index) + 1)));
  }
  // These choose among an array's numbers by their values.
  if (Calls(call, {"list_filter", "list_sort", "array_sort", "list_distinct", "array_distinct"}))
    return BindPlacesFromLeast(call.Copy(), BindLeastPlaces(operands[0]->Copy(), places_of_(*operands[0])));
  const size_t moved = MovedOperands(call);
  if (moved == 0) return nullptr;
  Arguments parts;
  for (const Bound& operand : operands) parts.push_back(parts.size() < moved ? OfPart(*operand) : operand->Copy());
  return BindCall(connection_, Calls(call, {"struct_pack"}) ? "row" : call.function.name, std::move(parts));
}

Bound AsFirstEqual(const BoundFunctionExpression& extreme) {
  auto first_equal = duckdb::make_uniq<BoundCaseExpression>(extreme.return_type);
  for (const Bound& operand : extreme.children) {
    duckdb::BoundCaseCheck& check = first_equal->case_checks.emplace_back();
    check.when_expr = duckdb::make_uniq<duckdb::BoundComparisonExpression>(duckdb::ExpressionType::COMPARE_EQUAL,
                                                                           operand->Copy(), extreme.Copy());
    check.then_expr = operand->Copy();
  }
  first_equal->else_expr = std::move(first_equal->case_checks.back().then_expr);
  first_equal->case_checks.pop_back();
  return first_equal;
}

}  // namespace varve::sql::dialect

// The functions of arrays that DuckDB lacks, and containment.

#include <duckdb/planner/expression/list.hpp>

#include "pgtypes/dimensions.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {
namespace {

// Containment and overlap look at the elements, whatever the dimensions.
Bound FlattenBoth(duckdb::ClientContext& connection, Arguments& arrays) {
  const auto is_array = [](const Bound& operand) { return pgtypes::DimensionsOf(operand->return_type) > 0; };
  if (arrays.size() != 2 || std::ranges::none_of(arrays, is_array)) return nullptr;
  for (const size_t side : {0, 1}) {
    if (pgtypes::DimensionsOf(arrays[1 - side]->return_type) > 1 && IsText(arrays[side]->return_type))
      arrays[side] = BindBeside(connection, std::move(arrays[side]), arrays[1 - side]->return_type);
  }
  for (Bound& array : arrays) {
    if (pgtypes::DimensionsOf(array->return_type) > 1) array = BindCall(connection, "pg_elements", std::move(array));
  }
  return nullptr;
}

// No array contains NULL, where DuckDB would pass over it.
Bound ResolveContainment(size_t part, duckdb::ClientContext& connection, Arguments& arrays) {
  if (arrays.size() != 2) return nullptr;
  const duckdb::LogicalType whole = arrays[1 - part]->return_type;
  if (whole.id() == duckdb::LogicalTypeId::LIST && IsText(arrays[part]->return_type)) {
    arrays[part] = BindBeside(connection, std::move(arrays[part]), whole);
  }
  if (arrays[part]->return_type.id() != duckdb::LogicalTypeId::LIST) return nullptr;
  auto has_null = duckdb::make_uniq<duckdb::BoundOperatorExpression>(duckdb::ExpressionType::OPERATOR_IS_NOT_NULL,
                                                                     duckdb::LogicalType::BOOLEAN);
  has_null->children.push_back(
      BindCall(connection, "list_position", arrays[part]->Copy(), BindConstant(duckdb::Value())));
  // Unlike AND NOT, this is NULL for a NULL array.
  return duckdb::make_uniq<duckdb::BoundComparisonExpression>(
      duckdb::ExpressionType::COMPARE_GREATERTHAN,
      BindCall(connection, "@>", std::move(arrays[1 - part]), std::move(arrays[part])), std::move(has_null));
}

constexpr const char* kAppendQuoted = "pg_append_quoted";
constexpr const char* kPrependQuoted = "pg_prepend_quoted";

// DuckDB's macros first make a list of the new element alone, which would be text.
void TypeNewElement(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"array_append", "array_prepend"});
  if (call == nullptr || call->children.size() != 2) return;
  const bool appends = call->function_name == "array_append";
  // Only in the first place would a parameter's text decide the common type.
  const bool leads = !appends && call->children[0]->GetExpressionClass() == duckdb::ExpressionClass::PARAMETER;
  if (leads || TextOf(*call->children[appends ? 1 : 0])) call->function_name = appends ? kAppendQuoted : kPrependQuoted;
}

Bound ResolveNewElement(size_t place, duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  const duckdb::LogicalType array = arguments[1 - place]->return_type;
  if (array.id() == duckdb::LogicalTypeId::LIST &&
      duckdb::ListType::GetChildType(array) != duckdb::LogicalType::SQLNULL)
    arguments[place] = BindBeside(connection, std::move(arguments[place]), duckdb::ListType::GetChildType(array));
  arguments[place] = BindCall(connection, "list_value", std::move(arguments[place]));
  // As a constant, it is still a literal, and so takes the type of an array of char.
  if (auto value = ValueOf(connection, *arguments[place]); value && IsText(pgtypes::InnermostElement(value->type())))
    arguments[place] = BindConstant(*std::move(value));
  return BindCall(connection, "list_concat", std::move(arguments));
}

// An argument could name a column that a lambda's parameter hides, so those have unlikely names.
constexpr const char* kMacros = R"sql(
CREATE MACRO "pg:array_upper"(a, dimension) AS pg_dimension(a, dimension);
CREATE MACRO "pg:array_lower"(a, dimension) AS CASE WHEN pg_dimension(a, dimension) > 0 THEN 1 END;
CREATE MACRO pg_dimensions(a) AS nullif(list_filter(
  list_transform([1, 2, 3, 4, 5, 6], lambda __n: pg_dimension(a, __n)), lambda __size: __size > 0), []);
CREATE MACRO array_ndims(a) AS len(pg_dimensions(a))::INTEGER;
CREATE MACRO array_dims(a) AS '[1:' || list_aggr(pg_dimensions(a), 'string_agg', '][1:') || ']';
CREATE MACRO array_positions(a, x) AS list_filter(list_transform(a, lambda __element, __place:
  CASE WHEN __element IS NOT DISTINCT FROM x THEN __place::INTEGER END), lambda __found: __found > 0);
CREATE MACRO "pg:array_position"(a, x) AS array_position(a, x),
  (a, x, start) AS list_filter(array_positions(a, x), lambda __later: __later >= start)[1];
CREATE MACRO "pg:array_cat"(a, b) AS CASE WHEN a IS NOT NULL OR b IS NOT NULL THEN "pg:||"(a, b) END;
CREATE MACRO array_replace(a, x, y) AS
  list_transform(a, lambda __element: CASE WHEN __element IS NOT DISTINCT FROM x THEN y ELSE __element END);
CREATE MACRO trim_array(a, n) AS CASE
  WHEN n < 0 AND a IS NOT NULL OR n > len(a) THEN error('trim_array needs a count from 0 to the length of the array')
  ELSE a[1:len(a) - n] END;
)sql";

}  // namespace

void AddArrayFunctions(Rules& rules) {
  rules.AddMacros(kMacros);
  rules.OnExpression(TypeNewElement);
  rules.Add(kAppendQuoted, std::bind_front(ResolveNewElement, 1));
  rules.Add(kPrependQuoted, std::bind_front(ResolveNewElement, 0));
  for (const char* name : {"@>", "<@", "&&"}) rules.Add(Replacing(name), FlattenBoth);
  rules.Add(Replacing("@>"), std::bind_front(ResolveContainment, 1));
  rules.Add(Replacing("<@"), std::bind_front(ResolveContainment, 0));
}

}  // namespace varve::sql::dialect

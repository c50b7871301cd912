#pragma once

#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/tableref.hpp>

#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

// Reads and builds parts of a syntax tree.
namespace varve::sql::dialect {

using Syntax = duckdb::unique_ptr<duckdb::ParsedExpression>;
using Table = duckdb::unique_ptr<duckdb::TableRef>;

// The name of a function in FROM, and of its column, inside a subquery that a rule has put in its place.
inline constexpr const char* kValueOfSet = "__value";

// pg_distance_of(key) is some value of the type that the offset of a RANGE over that key has.
inline constexpr const char* kDistanceOf = "pg_distance_of";

// The name of the function that gets the calls of `written` in PostgreSQL's dialect: "pg:" and that.
std::string Replacing(std::string_view written);
// The reverse. Any other name stays as it is.
std::string_view WrittenName(std::string_view function);

// Null unless it is a call that was written with one of these names.
duckdb::FunctionExpression* AsCall(const Syntax& expression, std::initializer_list<std::string_view> names);
// The same for an aggregate, which may also be called over a window.
struct AggregateCall {
  std::string& name;
  duckdb::vector<Syntax>& arguments;
};
std::optional<AggregateCall> AsAggregateCall(const Syntax& expression, std::string_view name);
// Null unless it is a constant in quotes.
const std::string* TextOf(const duckdb::ParsedExpression& expression);
// Of x = ANY(array), which the parser reads as a subquery of nothing but unnest(array). Null for anything else.
Syntax* ArrayOfAny(duckdb::ParsedExpression& expression);
// Whether that was written as a subquery, which has no rows for a NULL array. ANY(NULL) is unknown instead.
bool IsWrittenAsSubquery(const duckdb::ParsedExpression& any);
// Gives a row for each element, as a written unnest does, and so none for NULL.
Syntax MakeUnnest(Syntax list);

Syntax MakeConstant(duckdb::Value value);
// list_transform(list, lambda element: body)
Syntax MakeTransform(Syntax list, const std::string& element, Syntax body);

template <std::convertible_to<Syntax>... Argument>
Syntax MakeCall(const std::string& function, Argument... arguments) {
  duckdb::vector<Syntax> list;
  (list.push_back(std::move(arguments)), ...);
  return duckdb::make_uniq<duckdb::FunctionExpression>(function, std::move(list));
}

}  // namespace varve::sql::dialect

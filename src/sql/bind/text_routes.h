#pragma once

#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <string_view>
#include <vector>

#include "sql/logical/plan_tree.h"

// What each kind of bound expression does with the texts that it is given.
namespace varve::sql {

using Operands = std::vector<ExpressionPtr*>;

Operands EachOf(Expressions& operands);

// Any function takes a char on its own as text unless its route says otherwise. But an array or a row that holds one
// may take only a listed route.
enum class TextRoute : uint8_t {
  kUnlisted,
  kChooses,    // Gives the value of one of its ChoicesOf.
  kGathers,    // Gives an array of its operands.
  kJoins,      // Gives an array of its arrays' elements.
  kMakesRow,   // Gives a row of its operands, or an array of rows from their elements.
  kTakesPart,  // Gives an element or a field of its first operand.
  kCompares,   // Compares its operands, or their elements.
  kMatches,    // Sees the padding of its first operand.
  kShows,      // Sees the padding of all.
  kEmbeds,     // Sees the padding only inside an array or a row, which holds it already.
  kFormats,    // Sees the padding of all but its first operand.
  kMeasures,   // Does not look at the texts.
  kTakesText,  // Has no padding in view, also inside an array or a row.
};

TextRoute RouteOf(duckdb::Expression& expression);

// Leaves out what only orders, filters or partitions the rows of an aggregate or a window function.
Operands InputsOf(duckdb::Expression& expression);
// Those by which it tells rows apart or orders them.
Operands KeysOf(duckdb::Expression& expression);
Operands KeysOf(duckdb::LogicalOperator& op);
// The operands of which it gives one's value, in the order in which PostgreSQL asks them for its type.
Operands ChoicesOf(duckdb::Expression& value);
// The comparison in nullif() of texts. Null for anything else.
duckdb::BoundComparisonExpression* TestOfNullif(duckdb::Expression& expression);
// In PostgreSQL no function's result has a declared length. Constructors, subscripts, casts, least and greatest are no
// functions there.
bool KeepsDeclaredLength(duckdb::Expression& expression);

duckdb::BoundFunctionExpression* AsCall(duckdb::Expression& expression, std::initializer_list<std::string_view> names);
// Looks through a cast that the binder has added.
const duckdb::Expression& AsWritten(const duckdb::Expression& value);
// To a column, or to what a lambda is given.
bool IsReference(const duckdb::Expression& value);
// Whether it has no type of its own.
bool IsLiteral(const duckdb::Expression& value);
// It is NULL, an error or an empty array.
bool HasNoValue(duckdb::Expression& expression);

}  // namespace varve::sql

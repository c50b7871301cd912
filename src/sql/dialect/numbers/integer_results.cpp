// Lengths, positions and differences of dates are integers in PostgreSQL, and bigints in DuckDB. It matters since a sum
// of bigints is a numeric, whose quotient keeps its fraction.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>

#include <algorithm>

#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;

constexpr const char* kNarrowed = "narrowed_to_integer";

// Some overloads of these functions give lists.
Bound ResolveNarrowed(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  if (arguments[0]->return_type.IsIntegral()) CastInPlace(connection, arguments[0], LogicalType::INTEGER);
  return std::move(arguments[0]);
}

void Narrow(Syntax& expression) {
  using enum duckdb::ExpressionType;
  if (expression->GetExpressionType() == WINDOW_NTILE || expression->GetExpressionType() == GROUPING_FUNCTION ||
      AsCall(expression, {"length", "char_length", "character_length", "octet_length", "bit_length", "position",
                          "strpos", "array_length", "cardinality", "json_array_length", "jsonb_array_length",
                          "regexp_count", "regexp_instr"})) {
    expression = MakeCall(kNarrowed, std::move(expression));
  }
}

// DuckDB's is unsigned.
void CountPairsAsBigint(Syntax& expression) {
  if (AsAggregateCall(expression, "regr_count"))
    expression = duckdb::make_uniq<duckdb::CastExpression>(LogicalType::BIGINT, std::move(expression));
}

Bound ResolveDaysBetween(duckdb::ClientContext& connection, Arguments& operands) {
  const auto is_date = [](const Bound& operand) { return operand->return_type == LogicalType::DATE; };
  const auto may_be_date = [&](const Bound& operand) { return is_date(operand) || KindOf(operand) == Kind::kUntyped; };
  if (std::ranges::none_of(operands, is_date) || !std::ranges::all_of(operands, may_be_date)) return nullptr;
  return BindCall(connection, kNarrowed, BindCall(connection, "-", std::move(operands)));
}

// DuckDB has these for bigints only.
Bound ResolveOfIntegers(const char* name, duckdb::ClientContext& connection, Arguments& arguments) {
  const auto is_narrow = [](const Bound& argument) {
    return argument->return_type == LogicalType::INTEGER || argument->return_type == LogicalType::SMALLINT;
  };
  for (Bound& argument : arguments) {
    if (argument->return_type == LogicalType::SQLNULL && std::ranges::any_of(arguments, is_narrow))
      CastInPlace(connection, argument, LogicalType::INTEGER);
  }
  if (!std::ranges::all_of(arguments, is_narrow)) return nullptr;
  return BindCall(connection, kNarrowed, BindCall(connection, name, std::move(arguments)));
}

// PostgreSQL takes the count modulo 32 or 64, and the result has the type of what is shifted.
Bound ResolveShift(const char* name, duckdb::ClientContext& connection, Arguments& operands) {
  if (operands.size() != 2) return nullptr;
  const LogicalType type = operands[0]->return_type;
  if (operands[1]->return_type != LogicalType::INTEGER ||
      (type != LogicalType::SMALLINT && type != LogicalType::INTEGER && type != LogicalType::BIGINT))
    return nullptr;
  operands[1] = BindCall(connection, "&", std::move(operands[1]), BindConstant(type == LogicalType::BIGINT ? 63 : 31));
  CastInPlace(connection, operands[1], type);
  return BindCast(connection, BindCall(connection, name, std::move(operands)), type);
}

constexpr const char* kBesideInteger = "pg_beside_integer";

// In PostgreSQL 0 is an integer, so coalesce(boxes, 0) is one too. DuckDB would let the constant be a smallint.
void WidenBesideConstant(Syntax& expression) {
  const bool is_choice = expression->GetExpressionClass() == duckdb::ExpressionClass::CASE ||
                         expression->GetExpressionType() == duckdb::ExpressionType::OPERATOR_COALESCE ||
                         AsCall(expression, {"greatest", "least"}) != nullptr;
  const auto* window = dynamic_cast<const duckdb::WindowExpression*>(expression.get());
  if (!is_choice && window == nullptr) return;
  bool has_integer = false;
  duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, [&](const duckdb::ParsedExpression& operand) {
    if (window != nullptr && &operand != window->default_expr.get()) return;
    const auto* constant = dynamic_cast<const duckdb::ConstantExpression*>(&operand);
    has_integer |= constant != nullptr && constant->value.type() == duckdb::LogicalType::INTEGER;
  });
  if (has_integer) expression = MakeCall(kBesideInteger, std::move(expression));
}

Bound ResolveBesideInteger(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  if (arguments[0]->return_type != duckdb::LogicalType::SMALLINT) return std::move(arguments[0]);
  return BindCast(connection, std::move(arguments[0]), duckdb::LogicalType::INTEGER);
}

}  // namespace

void AddIntegerResults(Rules& rules) {
  rules.OnExpression(WidenBesideConstant);
  rules.Add(kBesideInteger, ResolveBesideInteger);
  rules.OnExpression(Narrow);
  rules.OnExpression(CountPairsAsBigint);
  rules.Add(kNarrowed, ResolveNarrowed);
  for (const char* name : {"gcd", "lcm"}) rules.Add(Replacing(name), std::bind_front(ResolveOfIntegers, name));
  for (const char* name : {"<<", ">>"}) rules.Add(Replacing(name), std::bind_front(ResolveShift, name));
  rules.Add(Replacing("-"), ResolveDaysBetween);
}

}  // namespace varve::sql::dialect

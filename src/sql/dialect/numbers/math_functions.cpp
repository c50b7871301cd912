// Functions of numbers whose type or rounding differs in PostgreSQL, or which DuckDB lacks.

#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include <algorithm>
#include <cmath>

#include "embedded/numeric_type.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;

// PostgreSQL has most functions for numeric and double precision only, and takes the latter for an integer.
bool TakesDouble(const Bound& argument) { return KindOf(argument) == Kind::kInteger || IsFloat(KindOf(argument)); }

// The result shows as many places as were asked for. Its type is no wider than it must be, since kernels group by 64
// bits faster than by 128.
Bound RoundNumeric(ClientContext& connection, const std::string& name, Arguments& arguments) {
  if (arguments.size() == 2) {
    Settle(connection, arguments[1], LogicalType::INTEGER);
    RequireConstant(*arguments[1], "for an exact number, the count of places in " + name);
  }
  const std::optional<Decimal> wanted = arguments.size() == 2 ? ConstantDecimal(connection, arguments[1]) : Decimal();
  const Digits before = DigitsOf(arguments[0]);
  if (!wanted && arguments[0]->return_type.IsIntegral()) {
    return BindCast(connection, BindCall(connection, name, std::move(arguments)),
                    DecimalWith({.whole = before.whole + 1}));
  }
  if (!wanted || (arguments.size() == 1 && arguments[0]->return_type.IsIntegral())) return nullptr;
  const auto places =
      static_cast<int>(std::clamp<Int128>(wanted->digits, 0, std::max(before.places, embedded::kNumericPlaces)));
  Bound rounded = BindCall(connection, name, std::move(arguments));
  // Places that a cast had added would be taken for the binder's, and left out of its text.
  if (const int added = places - before.places; added > 0 && IsExact(KindOf(rounded))) {
    rounded = BindProduct(std::move(rounded), TryBindDecimal({TenToThe(added), added}), places);
  }
  return BindCast(connection, std::move(rounded), DecimalWith({before.whole + 1, places}));
}

Bound ResolveRounding(ClientContext& connection, const std::string& name, Arguments& arguments) {
  if (arguments.empty()) return nullptr;
  if (arguments.size() == 2 && IsText(arguments[0]->return_type) && KindOf(arguments[0]) == Kind::kUntyped)
    Settle(connection, arguments[0], WidestDecimal(0));
  if (arguments.size() == 2 ? IsExact(KindOf(arguments[0])) : KindOf(arguments[0]) == Kind::kNumeric)
    return RoundNumeric(connection, name, arguments);
  if (arguments.size() != 1 || !TakesDouble(arguments[0])) return nullptr;
  const bool is_whole = KindOf(arguments[0]) == Kind::kInteger;
  CastInPlace(connection, arguments[0], LogicalType::DOUBLE);
  if (is_whole) return std::move(arguments[0]);
  return BindCall(connection, name == "round" ? kRoundHalfEven : name, std::move(arguments));
}

Bound ResolveSign(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const LogicalType type = KindOf(arguments[0]) == Kind::kNumeric ? DecimalWith({.whole = 1}) : LogicalType::DOUBLE;
  return BindCast(connection, BindCall(connection, "sign", std::move(arguments)), type);
}

// Of a numeric, these give a numeric. So does a logarithm to a base, which PostgreSQL lacks for floats.
Bound ResolveInexact(ClientContext& connection, const std::string& name, Arguments& arguments) {
  const auto kind = [](const Bound& argument) { return KindOf(argument); };
  const bool is_numeric =
      std::ranges::contains(arguments, Kind::kNumeric, kind) || (name == "log" && arguments.size() == 2);
  if (!is_numeric || std::ranges::any_of(arguments, IsFloat, kind)) return nullptr;
  for (Bound& argument : arguments) {
    if (kind(argument) == Kind::kUntyped) Settle(connection, argument, WidestDecimal(0));
  }
  if (Bound exact = BindPower(connection, name, arguments)) return exact;
  return BindNumericOfFloat(connection, BindCall(connection, name, std::move(arguments)));
}

// Of whole decimals, such as a year, DuckDB's // would keep the fraction.
Bound ResolveWholeQuotient(ClientContext& connection, Arguments& operands) {
  for (Bound& operand : operands) {
    if (operand->return_type.id() != duckdb::LogicalTypeId::DECIMAL || DigitsOf(operand).places != 0) continue;
    const bool is_wide = operand->return_type.InternalType() == duckdb::PhysicalType::INT128;
    CastInPlace(connection, operand, is_wide ? LogicalType::HUGEINT : LogicalType::BIGINT);
  }
  return nullptr;
}

void RoundHalfEven(duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
  duckdb::UnaryExecutor::Execute<double, double>(arguments.data[0], result, arguments.size(),
                                                 [](double number) { return std::nearbyint(number); });
}

constexpr const char* kMacros = R"(
CREATE MACRO div(a, b) AS trunc("pg:/"(as_numeric(a) - "pg:%"(as_numeric(a), b), b));
CREATE MACRO "between symmetric"(x, a, b) AS x BETWEEN a AND b OR x BETWEEN b AND a;
CREATE MACRO trim_scale(x) AS with_any_places(x::DECIMAL(38, 20));
CREATE MACRO width_bucket(x, thresholds) AS
  CASE WHEN x IS NOT NULL THEN len(list_filter(thresholds, lambda t: t <= x))::INTEGER END,
(x, low, high, buckets) AS CASE
  WHEN x IS NULL OR low IS NULL OR high IS NULL OR buckets IS NULL THEN NULL
  WHEN buckets <= 0 OR low = high THEN error('width_bucket needs different bounds, and a count above zero')
  WHEN CASE WHEN low < high THEN x < low ELSE x > low END THEN 0
  WHEN CASE WHEN low < high THEN x >= high ELSE x <= high END THEN buckets + 1
  ELSE least(floor("pg:/"("pg:*"("pg:-"(x, low), buckets::DECIMAL(10, 0)), "pg:-"(high, low)))::INTEGER + 1, buckets)
END::INTEGER;
)";

}  // namespace

void AddMathFunctions(Rules& rules) {
  const auto add = [&](std::initializer_list<std::string> names, auto resolve) {
    for (const std::string& name : names) {
      rules.Add(Replacing(name),
                [=](ClientContext& connection, Arguments& arguments) { return resolve(connection, name, arguments); });
    }
  };
  add({"round", "trunc", "floor", "ceil", "ceiling"}, ResolveRounding);
  add({"sqrt", "exp", "ln", "log", "log10", "power", "pow", "^"}, ResolveInexact);
  rules.Add(Replacing("sign"), ResolveSign);
  rules.Add(Replacing("//"), ResolveWholeQuotient);
  rules.Add(duckdb::ScalarFunction(kRoundHalfEven, {LogicalType::DOUBLE}, LogicalType::DOUBLE, RoundHalfEven));
  rules.AddMacros(kMacros);
}

}  // namespace varve::sql::dialect

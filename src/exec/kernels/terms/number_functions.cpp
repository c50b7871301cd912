#include "exec/kernels/terms/number_functions.h"

#include <duckdb/common/types/decimal.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "columns/integers.h"
#include "exec/kernels/terms/calculator.h"
#include "sql/dialect/numbers/names.h"

namespace varve::exec::kernels {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using simd::RealFunction;
using simd::Rounding;
using Unary = std::function<Integers(Calculator&, const Integers&)>;

constexpr int kMostDigits = duckdb::Decimal::MAX_WIDTH_INT64;
// DuckDB converts a larger decimal in two parts.
constexpr int64_t kExactInDouble = (int64_t{1} << 52) - 1;
constexpr int64_t kExactInFloat = (1 << 23) - 1;
constexpr int kDigitsOfFloat = 7;

double RealPowerOfTen(int digits) { return static_cast<double>(PowerOfTen(digits)); }

Unary Rescaling(int from_scale, int to_scale, Rounding rounding) {
  if (std::abs(to_scale - from_scale) > kMostDigits) return nullptr;
  const int64_t power = PowerOfTen(std::abs(to_scale - from_scale));
  if (to_scale >= from_scale) return [=](Calculator& c, const Integers& x) { return c.Scale(x, power); };
  return [=](Calculator& c, const Integers& x) { return c.Divide(x, power, rounding); };
}

Unary CastOfExact(int scale, const LogicalType& to) {
  if (IsExact(to)) return Rescaling(scale, ScaleOf(to), Rounding::kHalfAway);
  if (IsReal(to) && scale <= kMostDigits) {
    return [=](Calculator& c, const Integers& x) {
      return c.ToReal(c.Within(x, -kExactInDouble, kExactInDouble), RealPowerOfTen(scale));
    };
  }
  if (to.id() != LogicalTypeId::FLOAT || scale > kDigitsOfFloat) return nullptr;
  return [=](Calculator& c, const Integers& x) {
    return c.Apply(RealFunction::kToFloat, c.ToReal(c.Within(x, -kExactInFloat, kExactInFloat), RealPowerOfTen(scale)));
  };
}

// To a decimal, the digits that a float shows decide, so that is left to DuckDB. So is rounding to some places.
Unary CastOfFloating(const LogicalType& to) {
  if (IsReal(to)) return [](Calculator&, const Integers& x) { return x; };
  if (!to.IsIntegral()) return nullptr;
  return [](Calculator& c, const Integers& x) { return c.ToInteger(c.Round(x, Rounding::kHalfEven)); };
}

std::optional<Rounding> RoundingOf(const std::string& name) {
  if (name == "floor") return Rounding::kDown;
  if (name == "ceil" || name == "ceiling") return Rounding::kUp;
  if (name == "trunc") return Rounding::kToZero;
  if (name == sql::dialect::kRoundHalfEven) return Rounding::kHalfEven;
  return name == "round" ? std::optional(Rounding::kHalfAway) : std::nullopt;
}

// `second` is the second argument, if there is one.
Unary FunctionOfExact(const std::string& name, const LogicalType& from, std::optional<int64_t> second,
                      const LogicalType& to) {
  if (const std::optional<Rounding> rounding = RoundingOf(name)) {
    if (ScaleOf(to) != std::min<int64_t>(second.value_or(0), ScaleOf(from))) return nullptr;
    return Rescaling(ScaleOf(from), ScaleOf(to), *rounding);
  }
  if (ScaleOf(from) != ScaleOf(to)) return nullptr;
  if (!second) {
    if (name == "abs") return &Calculator::Abs;
    if (name == "-") return [](Calculator& c, const Integers& x) { return c.Scale(x, -1); };
    return nullptr;
  }
  if (!to.IsIntegral() || *second <= 0) return nullptr;
  if (name == "//") return [=](Calculator& c, const Integers& x) { return c.Divide(x, *second, Rounding::kToZero); };
  if (name != "%" && name != "mod") return nullptr;
  return [=](Calculator& c, const Integers& x) { return c.Remainder(x, *second, Rounding::kToZero); };
}

Unary FunctionOfFloating(const std::string& name) {
  if (const std::optional<Rounding> rounding = RoundingOf(name)) {
    return [=](Calculator& c, const Integers& x) { return c.Round(x, *rounding); };
  }
  if (name == "abs") return [](Calculator& c, const Integers& x) { return c.Apply(RealFunction::kAbs, x); };
  if (name == "-") return [](Calculator& c, const Integers& x) { return c.Apply(RealFunction::kNegate, x); };
  if (name != "sqrt") return nullptr;
  return [](Calculator& c, const Integers& x) { return c.Apply(RealFunction::kRoot, c.RealsWithin(x, 0, INFINITY)); };
}

std::unique_ptr<Term> NewUnary(Terms& terms, const duckdb::Expression& expression, const duckdb::Expression& operand,
                               Unary unary) {
  if (!unary) return nullptr;
  return NewFormulaTerm(terms, expression, {&operand},
                        [unary = std::move(unary)](Calculator& c, auto operands) { return unary(c, operands[0]); });
}

// A quotient's 20 places do not fit in 64 bits, but `rounded` keeps only some. It is the same to round once, to those,
// as long as the dividend is under 10^16 of their units. Null unless `operand` is a quotient by a positive constant.
std::unique_ptr<Term> NewRoundedQuotient(Terms& terms, const duckdb::Expression& rounded,
                                         const duckdb::Expression& operand, Rounding rounding) {
  constexpr int64_t kLimit = 9'999'999'999'999'999;
  const duckdb::BoundFunctionExpression* quotient = AsCall(operand);
  if (quotient == nullptr || quotient->function.name != sql::dialect::kNumericDivide || !IsExact(rounded.return_type))
    return nullptr;
  const duckdb::Value* constant = ValueOf(*quotient->children[1]);
  const duckdb::Expression& dividend = *quotient->children[0];
  if (constant == nullptr || dividend.return_type.IsNested() || constant->type().IsNested()) return nullptr;
  const int places = ScaleOf(rounded.return_type);
  const int shift = places - ScaleOf(dividend.return_type) + ScaleOf(constant->type());
  columns::Int128 divisor = columns::ClampedInteger(*constant);
  if (std::max(std::abs(shift), places) > kMostDigits || divisor <= 0 || divisor > kLimit) return nullptr;
  divisor *= PowerOfTen(std::max(-shift, 0));
  const int64_t scale = PowerOfTen(std::max(shift, 0));
  if (scale % divisor == 0) {
    return NewUnary(terms, rounded, dividend,
                    [factor = static_cast<int64_t>(scale / divisor)](Calculator& c, const Integers& x) {
                      return c.Within(c.Scale(x, factor), -kLimit, kLimit);
                    });
  }
  if (divisor > kLimit / PowerOfTen(places)) return nullptr;
  return NewUnary(terms, rounded, dividend, [=](Calculator& c, const Integers& x) {
    return c.Divide(c.Within(c.Scale(x, scale), -kLimit, kLimit), static_cast<int64_t>(divisor), rounding);
  });
}

}  // namespace

std::unique_ptr<Term> NewNumberCast(Terms& terms, const duckdb::BoundCastExpression& cast) {
  const LogicalType& from = cast.child->return_type;
  const LogicalType& to = cast.return_type;
  if (auto term = NewRoundedQuotient(terms, cast, *cast.child, Rounding::kHalfAway)) return term;
  if (from.IsFloating()) return NewUnary(terms, cast, *cast.child, CastOfFloating(to));
  if (from.id() == LogicalTypeId::BOOLEAN) return NewUnary(terms, cast, *cast.child, CastOfExact(0, to));
  return IsExact(from) ? NewUnary(terms, cast, *cast.child, CastOfExact(ScaleOf(from), to)) : nullptr;
}

std::unique_ptr<Term> NewNumberFunction(Terms& terms, const duckdb::BoundFunctionExpression& call) {
  if (call.children.empty() || call.children.size() > 2) return nullptr;
  if (auto term = NewRoundedQuotient(terms, call, call, Rounding::kHalfAway)) return term;
  std::optional<int64_t> second;
  if (call.children.size() == 2) {
    const duckdb::Value* value = ValueOf(*call.children[1]);
    if (value == nullptr || !value->type().IsIntegral()) return nullptr;
    const columns::Int128 integer = columns::ClampedInteger(*value);
    if (integer < -kExactInDouble || integer > kExactInDouble) return nullptr;
    second = static_cast<int64_t>(integer);
  }
  const duckdb::Expression& operand = *call.children[0];
  const LogicalType& from = operand.return_type;
  const std::string& name = call.function.name;
  if (const std::optional<Rounding> rounding = RoundingOf(name); rounding && second.value_or(0) >= 0) {
    if (auto term = NewRoundedQuotient(terms, call, operand, *rounding)) return term;
  }
  if (IsExact(from) && IsExact(call.return_type)) {
    return NewUnary(terms, call, operand, FunctionOfExact(name, from, second, call.return_type));
  }
  if (!from.IsFloating() || from != call.return_type || second) return nullptr;
  return NewUnary(terms, call, operand, FunctionOfFloating(name));
}

}  // namespace varve::exec::kernels

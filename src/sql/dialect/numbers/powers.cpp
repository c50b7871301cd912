#include "sql/dialect/numbers/powers.h"

#include <duckdb/common/exception.hpp>

#include <boost/multiprecision/cpp_bin_float.hpp>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <optional>

#include "embedded/numeric_type.h"

namespace varve::sql::dialect {
namespace {

using embedded::kMostDigits;

// With long double, these have 19, 34 and 100 digits. Each takes many times as long as the one before.
using Quad = __float128;
using Finest = boost::multiprecision::cpp_bin_float_100;

constexpr int kSignificantDigits = 16;

using std::exp;
using std::log;
using std::log1p;
using std::sqrt;

template <typename Real>
struct Math {
  static Real Exp(const Real& number) { return exp(number); }
  static Real Log(const Real& number) { return log(number); }
  static Real Log1p(const Real& number) { return log1p(number); }
  static Real Sqrt(const Real& number) { return sqrt(number); }
};

// The C library has these, so no other is linked.
template <>
struct Math<Quad> {
  static Quad Exp(Quad number) { return __builtin_expf128(number); }
  static Quad Log(Quad number) { return __builtin_logf128(number); }
  static Quad Log1p(Quad number) { return __builtin_log1pf128(number); }
  static Quad Sqrt(Quad number) { return __builtin_sqrtf128(number); }
};

// What rounding can change a number by, as a part of it.
template <typename Real>
double UnitError() {
  return std::ldexp(1, std::same_as<Real, Quad> ? -113 : -std::numeric_limits<Real>::digits);
}

template <typename Real>
Real As(Decimal number) {
  return static_cast<Real>(number.digits) / static_cast<Real>(TenToThe(number.places));
}

// Of a positive number.
Decimal LessOne(Decimal number) { return {number.digits - TenToThe(number.places), number.places}; }

// Near 1, a float of the number itself would lack the digits that matter.
template <typename Real>
Real Ln(Decimal number) {
  if (number.digits > TenToThe(number.places) / 2) return Math<Real>::Log1p(As<Real>(LessOne(number)));
  return Math<Real>::Log(As<Real>(number));
}

struct Attempt {
  Int128 digits = 0;
  bool is_sure = false;
};

// What cannot be told from a half is rounded as one.
template <typename Real>
Attempt Round(const Real& value, int places, double roundings) {
  const Real scaled = (value < 0 ? Real(-value) : value) * static_cast<Real>(TenToThe(places));
  const auto whole = static_cast<Int128>(scaled);
  const auto past_half = static_cast<double>(scaled - static_cast<Real>(whole) - static_cast<Real>(0.5));
  const double error = static_cast<double>(scaled) * roundings * UnitError<Real>();
  const Int128 rounded = whole + (past_half >= -error ? 1 : 0);
  return {value < 0 ? -rounded : rounded, std::abs(past_half) > error};
}

// `formula` computes in the type of its argument, and is off by at most so many `roundings`.
Decimal Compute(int wanted_places, double roundings, const auto& formula) {
  const long double rough = formula(0.0L);
  if (std::abs(rough) >= static_cast<long double>(TenToThe(kMostDigits))) {
    throw duckdb::OutOfRangeException("NUMERIC holds 38 digits; cast an argument to DOUBLE PRECISION");
  }
  const int whole = CountDigits(static_cast<Int128>(rough * (1 + 1e-15L)));  // Rounding may carry.
  const int places = std::max(std::min(wanted_places, kMostDigits - whole), 0);
  Attempt attempt = Round<long double>(rough, places, roundings);
  if (!attempt.is_sure) attempt = Round<Quad>(formula(Quad()), places, roundings);
  if (!attempt.is_sure) attempt = Round<Finest>(formula(Finest()), places, roundings);
  return {Rescale({attempt.digits, places}, places), places};
}

// For a result whose common logarithm is `size`.
int PlacesFor(double size, Decimal argument, Decimal other = {}) {
  const auto exponent = static_cast<int>(std::clamp<double>(size, -kMostDigits, kMostDigits));
  return std::max({kSignificantDigits - exponent, argument.places, other.places});
}

// The exponent that PostgreSQL expects of a natural logarithm.
int SizeOfLogarithm(Decimal number) {
  if (number.digits <= 0) {
    throw duckdb::OutOfRangeException("cannot take logarithm of %s", number.digits == 0 ? "zero" : "a negative number");
  }
  const Decimal distance = LessOne(number);
  if (distance.digits == 0) return 0;
  const bool is_near_one = std::max(distance.digits, -distance.digits) <= TenToThe(number.places) / 10;
  return is_near_one ? CountDigits(distance.digits) - 1 - distance.places
                     : static_cast<int>(std::log10(std::abs(Ln<double>(number))));
}

// Empty unless 38 digits hold it exactly.
std::optional<Decimal> RepeatedProduct(Decimal base, Int128 times) {
  if (times < 0 || times > kMostDigits || std::max(CountDigits(base.digits), base.places) * times > kMostDigits) {
    return std::nullopt;
  }
  Decimal product{1};
  for (; times > 0; --times) product = {product.digits * base.digits, product.places + base.places};
  return product;
}

}  // namespace

Decimal SquareRoot(Decimal number) {
  if (number.digits < 0) throw duckdb::OutOfRangeException("cannot take square root of a negative number");
  const int size = (kSignificantDigits - PlacesOfQuotientNear(number)) / 2 + 1;
  return Compute(PlacesFor(size, number), 5,
                 [&]<typename Real>(const Real&) { return Math<Real>::Sqrt(As<Real>(number)); });
}

Decimal Exponential(Decimal exponent) {
  const auto rough = As<double>(exponent);
  return Compute(PlacesFor(rough * std::numbers::log10e, exponent), 6 + 3 * std::abs(rough),
                 [&]<typename Real>(const Real&) { return Math<Real>::Exp(As<Real>(exponent)); });
}

Decimal NaturalLogarithm(Decimal number) {
  return Compute(PlacesFor(SizeOfLogarithm(number), number), 12,
                 [&]<typename Real>(const Real&) { return Ln<Real>(number); });
}

Decimal Logarithm(Decimal base, Decimal number) {
  const int size = SizeOfLogarithm(number) - SizeOfLogarithm(base);
  if (LessOne(base).digits == 0) ThrowDivisionByZero();
  return Compute(PlacesFor(size, base, number), 24,
                 [&]<typename Real>(const Real&) { return Ln<Real>(number) / Ln<Real>(base); });
}

Decimal Power(Decimal base, Decimal exponent) {
  const Decimal times = Trimmed(exponent);
  if (base.digits < 0) {
    if (times.places > 0) throw duckdb::OutOfRangeException("a negative number has only whole powers");
    const Decimal power = Power({-base.digits, base.places}, exponent);
    return {times.digits % 2 == 0 ? power.digits : -power.digits, power.places};
  }
  if (base.digits == 0) {
    if (times.digits < 0) throw duckdb::OutOfRangeException("zero has no negative powers");
    const int places = PlacesFor(0, base, exponent);
    return {Rescale({times.digits == 0 ? 1 : 0}, places), places};
  }
  const double size = As<double>(exponent) * std::log10(As<double>(base));
  const int wanted = PlacesFor(size, base, exponent);
  if (const auto exact = times.places == 0 ? RepeatedProduct(base, times.digits) : std::nullopt) {
    const int places = std::min(wanted, kMostDigits - std::max(CountDigits(exact->digits) - exact->places, 0));
    return {Rescale(*exact, places), places};
  }
  return Compute(wanted, 6 + 14 * std::abs(As<double>(exponent) * Ln<double>(base)),
                 [&]<typename Real>(const Real&) { return Math<Real>::Exp(As<Real>(exponent) * Ln<Real>(base)); });
}

}  // namespace varve::sql::dialect

#include "sql/dialect/numbers/decimal.h"

#include <duckdb/common/exception.hpp>

#include <fmt/format.h>
#include <boost/multiprecision/cpp_int.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <string>

#include "embedded/numeric_type.h"

namespace varve::sql::dialect {
namespace {

using embedded::kMostDigits;
using Unsigned = unsigned __int128;
// It holds the product of any three numbers of 38 digits.
using Wide = boost::multiprecision::uint512_t;

// PostgreSQL stores a number in groups of so many digits, counted from the point.
constexpr int kGroupDigits = 4;
constexpr int kQuotientDigits = 16;

constexpr auto kPowers = [] {
  std::array<Unsigned, kMostDigits + 1> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = 10 * powers[i - 1];
  return powers;
}();

[[noreturn, gnu::noinline]] void ThrowOverflow(int places) {
  throw duckdb::OutOfRangeException(
      "NUMERIC holds 38 digits, so with %d places a value must be under 1e%d; round an operand, or cast it to DOUBLE "
      "PRECISION",
      places, kMostDigits - places);
}

// The processor divides 64 bits in one step, where more take a call.
Unsigned Quotient(Unsigned dividend, Unsigned divisor) {
  return (dividend | divisor) >> 64 == 0 ? static_cast<uint64_t>(dividend) / static_cast<uint64_t>(divisor)
                                         : dividend / divisor;
}

Unsigned Magnitude(Int128 number) { return number < 0 ? -static_cast<Unsigned>(number) : number; }

Wide WidePower(int exponent) {
  const int first = std::min(exponent, kMostDigits);
  return Wide(kPowers[first]) * kPowers.at(exponent - first);
}

template <typename Number>
Number RoundedQuotient(const Number& dividend, const Number& divisor) {
  return (dividend + divisor / 2) / divisor;
}

template <typename Number>
Int128 Signed(const Number& magnitude, bool is_negative, int places) {
  if (magnitude >= kPowers.back()) ThrowOverflow(places);
  const auto digits = static_cast<Int128>(static_cast<Unsigned>(magnitude));
  return is_negative ? -digits : digits;
}

// How a number begins.
struct Head {
  int exponent = 0;  // Of its first digit.
  int position = 0;  // Of its first group of digits. The one before the point has 0.
  Unsigned group = 0;
};

Head HeadOf(Decimal number) {
  if (number.digits == 0) return {};
  const int exponent = CountDigits(number.digits) - 1 - number.places;
  const int position = (exponent < 0 ? exponent - (kGroupDigits - 1) : exponent) / kGroupDigits;
  const int later_digits = number.places + kGroupDigits * position;
  const Unsigned digits = Magnitude(number.digits) * kPowers[std::max(-later_digits, 0)];
  return {exponent, position, Quotient(digits, kPowers[std::max(later_digits, 0)])};
}

int PlacesOfQuotient(const Head& dividend, const Head& divisor) {
  const int position = dividend.position - divisor.position - (dividend.group <= divisor.group ? 1 : 0);
  return kQuotientDigits - kGroupDigits * position;
}

// Of dividend * 10^shift. One of more than 38 digits comes out as 10^38.
[[gnu::noinline]] Unsigned WideQuotient(Unsigned dividend, Unsigned divisor, int shift) {
  const Wide quotient =
      RoundedQuotient<Wide>(dividend * WidePower(std::max(shift, 0)), divisor * WidePower(std::max(-shift, 0)));
  return static_cast<Unsigned>(std::min<Wide>(quotient, kPowers.back()));
}

Decimal DecimalOfPrintedFloat(double number, int digits) {
  std::string text = fmt::format("{:.{}e}", number, digits - 1);
  std::erase(text, '.');
  return {std::stoll(text), digits - 1 - std::stoi(text.substr(text.find('e') + 1))};
}

}  // namespace

Int128 TenToThe(int exponent) { return static_cast<Int128>(kPowers.at(exponent)); }

int CountDigits(Int128 number) {
  const Unsigned magnitude = Magnitude(number);
  const auto high = static_cast<uint64_t>(magnitude >> 64);
  const int bits = high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<uint64_t>(magnitude));
  const int at_least = bits * 1233 / 4096;  // The fraction is just under log10(2).
  return at_least + (magnitude >= kPowers[at_least] ? 1 : 0);
}

Decimal Trimmed(Decimal number) {
  for (int zeros = static_cast<int>(std::bit_floor<unsigned>(kMostDigits)); zeros > 0; zeros /= 2) {
    if (zeros <= number.places && number.digits % TenToThe(zeros) == 0) {
      number = {number.digits / TenToThe(zeros), number.places - zeros};
    }
  }
  return number;
}

int PlacesOfQuotient(Decimal dividend, Decimal divisor) { return PlacesOfQuotient(HeadOf(dividend), HeadOf(divisor)); }

int PlacesOfQuotientNear(Decimal quotient) { return kQuotientDigits - kGroupDigits * HeadOf(quotient).position; }

Int128 Rescale(Decimal number, int places) {
  const int added = places - number.places;
  if (number.digits == 0 || added < -kMostDigits) return 0;
  if (added < 0) return Signed(RoundedQuotient(Magnitude(number.digits), kPowers[-added]), number.digits < 0, places);
  if (added > kMostDigits || Magnitude(number.digits) >= kPowers[kMostDigits - added]) ThrowOverflow(places);
  return number.digits * TenToThe(added);
}

[[gnu::flatten]] Int128 Multiply(const Decimal& left, const Decimal& right, int places) {
  const int all_places = left.places + right.places;
  if (Int128 product = 0; !__builtin_mul_overflow(left.digits, right.digits, &product)) {
    return Rescale({product, all_places}, places);
  }
  if (places >= all_places) ThrowOverflow(places);
  const Wide product = Wide(Magnitude(left.digits)) * Magnitude(right.digits);
  return Signed(RoundedQuotient(product, WidePower(all_places - places)), (left.digits < 0) != (right.digits < 0),
                places);
}

Decimal Divide(Decimal dividend, Decimal divisor) {
  if (divisor.digits == 0) ThrowDivisionByZero();
  const Head first = HeadOf(dividend);
  const Head second = HeadOf(divisor);
  const int wanted = std::max({PlacesOfQuotient(first, second), dividend.places, divisor.places});
  const int whole = std::clamp(first.exponent - second.exponent + 2, 1, kMostDigits);  // Rounding may carry.
  const int places = std::min(wanted, kMostDigits - whole);

  const int shift = places - dividend.places + divisor.places;
  const Unsigned above = Magnitude(dividend.digits);
  const Unsigned below = Magnitude(divisor.digits);
  const bool is_narrow = shift >= 0 && first.exponent + dividend.places + shift < kMostDigits;
  const Unsigned quotient =
      is_narrow ? RoundedQuotient(above * kPowers[shift], below) : WideQuotient(above, below, shift);
  if (quotient == 0 && above != 0) ThrowUnderflow(places);
  return {Signed(quotient, (dividend.digits < 0) != (divisor.digits < 0), places), places};
}

// It runs for each row, where passing 128 bits from call to call would take as long as the arithmetic.
[[gnu::flatten]] Int128 Divide(const Decimal& dividend, const Decimal& divisor, int places) {
  const Int128 quotient = Rescale(Divide(dividend, divisor), places);
  if (quotient == 0 && dividend.digits != 0) ThrowUnderflow(places);
  return quotient;
}

Decimal DecimalOfFloat(double number, int digits) {
  if (!std::isfinite(number)) throw duckdb::OutOfRangeException("NUMERIC cannot hold NaN or infinity");
  if (number == 0) return {};
  // Printing is exact for any float, but takes several times as long as 128 bits do for those of everyday size.
  constexpr double kLeast = 1e-4;
  const double magnitude = std::abs(number);
  if (magnitude < kLeast || magnitude >= static_cast<double>(static_cast<int64_t>(kPowers[digits - 1]))) {
    return DecimalOfPrintedFloat(number, digits);
  }
  constexpr int kBits = std::numeric_limits<double>::digits;
  int exponent = 0;
  const auto mantissa = static_cast<uint64_t>(std::frexp(magnitude, &exponent) * (uint64_t{1} << kBits));
  const int shift = kBits - exponent;
  constexpr int kProbedPlaces = 5;
  const int places =
      digits + kProbedPlaces - CountDigits(static_cast<Int128>(mantissa * kPowers[kProbedPlaces] >> shift));
  const Unsigned scaled = mantissa * kPowers[places];
  // A half goes to the even digit, as in printing.
  const Unsigned rounded = (scaled + (Unsigned{1} << (shift - 1)) - 1 + (scaled >> shift & 1)) >> shift;
  return {Signed(rounded, number < 0, places), places};
}

[[gnu::noinline]] void ThrowUnderflow(int places) {
  throw duckdb::OutOfRangeException(
      "a NUMERIC result is too small for its %d places; round an operand, or cast it to DOUBLE PRECISION", places);
}

[[gnu::noinline]] void ThrowDivisionByZero() { throw duckdb::OutOfRangeException("division by zero"); }

}  // namespace varve::sql::dialect

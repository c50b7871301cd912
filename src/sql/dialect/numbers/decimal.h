#pragma once

// Arithmetic on single exact numbers, rounded as PostgreSQL rounds: a half goes away from zero. A result of more than
// 38 digits throws DuckDB's OutOfRangeException.
namespace varve::sql::dialect {

using Int128 = __int128;

// The number digits / 10^places. It has at most 38 digits. Only that of a float may have fewer than 0 or more than 38
// places.
struct Decimal {
  Int128 digits = 0;
  int places = 0;
};

// For an exponent from 0 to 38.
Int128 TenToThe(int exponent);
// Zero has none.
int CountDigits(Int128 number);

// Drops the zeros that end its fraction.
Decimal Trimmed(Decimal number);

// PostgreSQL keeps about 16 significant digits of a quotient, and no fewer places than either operand has. So does
// this, as far as 38 digits allow.
Decimal Divide(Decimal dividend, Decimal divisor);
// The places that give it 16 significant digits, by PostgreSQL's estimate.
int PlacesOfQuotient(Decimal dividend, Decimal divisor);
// What a quotient of that size gets, unless its operands begin with the same digits.
int PlacesOfQuotientNear(Decimal quotient);

// These give the digits of a result with so many `places`.
Int128 Rescale(Decimal number, int places);
Int128 Multiply(const Decimal& left, const Decimal& right, int places);
Int128 Divide(const Decimal& dividend, const Decimal& divisor, int places);

// The first digits of a float, which are all that PostgreSQL's cast keeps: 15 of a double, and 6 of a real.
Decimal DecimalOfFloat(double number, int digits);

[[noreturn]] void ThrowDivisionByZero();
[[noreturn]] void ThrowUnderflow(int places);

}  // namespace varve::sql::dialect

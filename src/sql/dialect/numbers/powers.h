#pragma once

#include "sql/dialect/numbers/decimal.h"

// Roots, powers and logarithms of exact numbers, with the places that PostgreSQL gives them as far as 38 digits allow.
// Arguments have from 0 to 38 places. A result that is too large or undefined throws DuckDB's OutOfRangeException.
namespace varve::sql::dialect {

Decimal SquareRoot(Decimal number);
Decimal Exponential(Decimal exponent);
Decimal NaturalLogarithm(Decimal number);
Decimal Logarithm(Decimal base, Decimal number);
Decimal Power(Decimal base, Decimal exponent);

}  // namespace varve::sql::dialect

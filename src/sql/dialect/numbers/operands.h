#pragma once

#include <optional>

#include "sql/dialect/binding.h"
#include "sql/dialect/numbers/decimal.h"

// DuckDB's types of numbers, as PostgreSQL would see them.
namespace varve::sql::dialect {

enum class Kind : uint8_t {
  kInteger,
  kNumeric,  // A decimal, or an integer that bigint cannot hold, such as the sum of bigints.
  kReal,
  kDouble,
  kUntyped,  // NULL, a literal in quotes, or a parameter whose type is open.
  kOther,
};

Kind KindOf(const duckdb::LogicalType& type);
Kind KindOf(const Bound& operand);
inline bool IsExact(Kind kind) { return kind == Kind::kInteger || kind == Kind::kNumeric; }
inline bool IsFloat(Kind kind) { return kind == Kind::kReal || kind == Kind::kDouble; }

// The most that an exact number has before and after the point.
struct Digits {
  int all() const { return whole + places; }

  int whole = 0;
  int places = 0;
};

Digits DigitsOf(const duckdb::LogicalType& exact);
// A constant, a cast or a quotient may be known to have fewer than its type.
Digits DigitsOf(const Bound& exact);
// It gives up whole digits if there are more than 38 in all.
duckdb::LogicalType DecimalWith(Digits digits);
duckdb::LogicalType WidestDecimal(int places);

// Of an exact value other than NULL.
Decimal DecimalOf(const duckdb::Value& value);
// Its places are from 0 to 38.
duckdb::Value ValueOfDecimal(Decimal number);
// Empty unless it is an exact constant other than NULL.
std::optional<Decimal> ConstantDecimal(duckdb::ClientContext& connection, const Bound& operand);
// Of the narrowest type. Null if none holds it.
Bound TryBindDecimal(Decimal number);

// The operands, or null unless it is a quotient of numerics.
const Arguments* AsQuotient(const duckdb::Expression& expression);
// Not one that the binder or a rule has added. One to numeric without a precision is a rule's.
bool IsWrittenCast(const duckdb::Expression& expression);

// Gives an untyped operand the type of the number that it meets, or a finer one if that would round it.
void Settle(duckdb::ClientContext& connection, Bound& operand, const duckdb::LogicalType& neighbour);

inline void CastInPlace(duckdb::ClientContext& connection, Bound& operand, const duckdb::LogicalType& type) {
  operand = BindCast(connection, std::move(operand), type);
}

inline Int128 ToInt128(duckdb::hugeint_t number) { return Int128{number.upper} << 64 | number.lower; }
inline duckdb::hugeint_t ToHugeint(Int128 number) {
  return {static_cast<int64_t>(number >> 64), static_cast<uint64_t>(number)};
}

}  // namespace varve::sql::dialect

// Casts to bit(n), by which tools turn a hash into a number: ('x' || md5(key))::bit(64)::bigint.

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/planner/postgres_names.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "sql/dialect/by_row.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;

constexpr const char* kAsBits = "as_bits";
constexpr const char* kFirstBits = "first_bits";
constexpr const char* kLastBits = "last_bits";
constexpr int64_t kMostBits = 1 << 16;

size_t LengthIn(const Row& row) {
  const int64_t length = row.Number(1);
  if (length < 1 || length > kMostBits)
    throw Error(sqlstate::kNotSupported, "the length of bit(n) must be from 1 to {}", kMostBits);
  return length;
}

std::string FirstBits(const Row& row) {
  const std::string lowercase = absl::AsciiStrToLower(row.Text(0));
  std::string_view text = lowercase;
  const int digit_bits = !absl::ConsumePrefix(&text, "b") && absl::ConsumePrefix(&text, "x") ? 4 : 1;
  std::string bits;
  for (const char digit : text) {
    const size_t value = std::string_view("0123456789abcdef").find(digit);
    if (value >> digit_bits != 0) throw Error(sqlstate::kInvalidText, "\"{}\" is no bit string", row.Text(0));
    bits += fmt::format("{:0{}b}", value, digit_bits);
  }
  bits.resize(LengthIn(row), '0');
  return bits;
}

std::string LastBits(const Row& row) {
  const size_t length = LengthIn(row);
  const std::string bits = fmt::format("{:064b}", static_cast<uint64_t>(row.Number(0)));
  return (std::string(length, bits.front()) + bits).substr(bits.size());
}

Bound ResolveBits(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  const bool is_number = arguments[0]->return_type.IsNumeric();
  if (!is_number) CastInPlace(connection, arguments[0], LogicalType::VARCHAR);
  return BindCast(connection, BindCall(connection, is_number ? kLastBits : kFirstBits, std::move(arguments)),
                  LogicalType::BIT);
}

// The parser calls it for a cast to bit. That keeps one bit in PostgreSQL, while a BIT column here holds any number.
Bound ResolveBareBit(duckdb::ClientContext&, Arguments& arguments) {
  if (arguments.size() == 1 && !duckdb::HasPostgresScopes()) return std::move(arguments[0]);
  throw Error(sqlstate::kNotSupported, "a cast to bit needs a length; write bit(1) for one bit, or varbit for all");
}

// The parser gives bit(n) as a type that DuckDB does not know.
void RedirectCast(Syntax& expression) {
  if (expression->GetExpressionClass() != duckdb::ExpressionClass::CAST) return;
  auto& cast = expression->Cast<duckdb::CastExpression>();
  const LogicalType& type = cast.cast_type;
  if (type.id() != duckdb::LogicalTypeId::USER || duckdb::UserType::GetTypeName(type) != "bit(n)" || cast.try_cast)
    return;
  const auto& lengths = duckdb::UserType::GetTypeModifiers(type);
  if (lengths.size() == 1) expression = MakeCall(kAsBits, std::move(cast.child), MakeConstant(lengths[0]));
}

}  // namespace

void AddBitLengths(Rules& rules) {
  rules.OnExpression(RedirectCast);
  rules.Add(kAsBits, ResolveBits);
  rules.Add("pg_as_bare_bit", ResolveBareBit);
  rules.Add(ByRow(kFirstBits, {LogicalType::VARCHAR, LogicalType::BIGINT}, LogicalType::VARCHAR, &FirstBits));
  rules.Add(ByRow(kLastBits, {LogicalType::BIGINT, LogicalType::BIGINT}, LogicalType::VARCHAR, &LastBits));
}

}  // namespace varve::sql::dialect

#include "sql/dialect/numbers/operands.h"

#include <duckdb/parser/written_values.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/written_cast.hpp>

#include "embedded/numeric_type.h"
#include "sql/dialect/numbers/names.h"

namespace varve::sql::dialect {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using embedded::kMostDigits;

Kind KindOf(const LogicalType& type) {
  switch (type.id()) {
    using enum LogicalTypeId;
    case DECIMAL:
    case UBIGINT:
    case HUGEINT:
      return Kind::kNumeric;
    case FLOAT:
      return Kind::kReal;
    case DOUBLE:
      return Kind::kDouble;
    case SQLNULL:
    case STRING_LITERAL:
      return Kind::kUntyped;
    default:
      return type.IsIntegral() && type.id() != UHUGEINT ? Kind::kInteger : Kind::kOther;
  }
}

Kind KindOf(const Bound& operand) {
  const bool is_quoted =
      operand->return_type.id() == LogicalTypeId::VARCHAR &&
      duckdb::ExpressionBinder::GetExpressionReturnType(*operand).id() == LogicalTypeId::STRING_LITERAL;
  return is_quoted ? Kind::kUntyped : KindOf(operand->return_type);
}

Digits DigitsOf(const LogicalType& exact) {
  uint8_t width = 0;
  uint8_t scale = 0;
  exact.GetDecimalProperties(width, scale);
  return {width - scale, scale};
}

Digits DigitsOf(const Bound& exact) {
  // Negative for a constant under 0.1.
  const auto whole_of_constant = [](const Bound& operand) -> std::optional<int> {
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(operand.get());
    if (constant == nullptr || constant->value.IsNull()) return std::nullopt;
    const Decimal number = DecimalOf(constant->value);
    return CountDigits(number.digits) - number.places;
  };
  const Digits of_type = DigitsOf(exact->return_type);
  int whole = whole_of_constant(exact).value_or(of_type.whole);
  if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(exact.get());
      cast && IsExact(KindOf(cast->child))) {
    const Digits before = DigitsOf(cast->child);
    whole = before.whole + (before.places > of_type.places ? 1 : 0);
  } else if (const Arguments* operands = AsQuotient(*exact)) {
    const int of_least_divisor = whole_of_constant(operands->back()).value_or(1 - DigitsOf(operands->back()).places);
    whole = DigitsOf(operands->front()).whole - of_least_divisor + 2;
  }
  return {std::clamp(whole, 0, of_type.whole), of_type.places};
}

LogicalType DecimalWith(Digits digits) {
  return LogicalType::DECIMAL(std::clamp(digits.all(), 1, kMostDigits), digits.places);
}

LogicalType WidestDecimal(int places) { return LogicalType::DECIMAL(kMostDigits, places); }

Decimal DecimalOf(const duckdb::Value& value) {
  return {ToInt128(duckdb::IntegralValue::Get(value)), DigitsOf(value.type()).places};
}

duckdb::Value ValueOfDecimal(Decimal number) {
  return duckdb::Value::DECIMAL(ToHugeint(number.digits), kMostDigits, number.places);
}

std::optional<Decimal> ConstantDecimal(duckdb::ClientContext& connection, const Bound& operand) {
  const std::optional<duckdb::Value> value = IsExact(KindOf(operand)) ? ValueOf(connection, *operand) : std::nullopt;
  if (!value || value->IsNull()) return std::nullopt;
  const Decimal number = DecimalOf(*value);
  return embedded::IsNumericType(value->type()) ? Trimmed(number) : number;
}

Bound TryBindDecimal(Decimal number) {
  const Digits digits{std::max(CountDigits(number.digits) - number.places, 1), std::max(number.places, 0)};
  if (digits.all() > kMostDigits) return nullptr;
  const duckdb::Value widest = ValueOfDecimal({Rescale(number, digits.places), digits.places});
  return BindConstant(widest.DefaultCastAs(DecimalWith(digits)));
}

const Arguments* AsQuotient(const duckdb::Expression& expression) {
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
  return call != nullptr && call->function.name == kNumericDivide ? &call->children : nullptr;
}

bool IsWrittenCast(const duckdb::Expression& expression) {
  return dynamic_cast<const duckdb::WrittenCast*>(&expression) != nullptr;
}

void Settle(duckdb::ClientContext& connection, Bound& operand, const LogicalType& neighbour) {
  if (KindOf(operand) != Kind::kUntyped || !neighbour.IsNumeric()) return;
  if (operand->return_type.id() == LogicalTypeId::VARCHAR && !neighbour.IsFloating()) {
    const std::string text = operand->Cast<duckdb::BoundConstantExpression>().value.ToString();
    const duckdb::WrittenNumber number(text);
    if (number.IsValid()) {
      // To PostgreSQL a wide integer is a numeric, so '1.0' keeps its place there.
      const bool keeps_places = KindOf(neighbour) == Kind::kNumeric && text.contains('.');
      operand =
          BindConstant(neighbour.IsIntegral() && number.IsWhole() && !keeps_places ? number.Integer() : number.Exact());
      return;
    }
  }
  if (KindOf(neighbour) != Kind::kOther) CastInPlace(connection, operand, neighbour);
}

}  // namespace varve::sql::dialect

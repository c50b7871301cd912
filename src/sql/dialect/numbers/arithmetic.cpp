// The operators + - * / % & and |, and the functions that spell them.

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "embedded/numeric_type.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/times/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::ScalarFunction;
using embedded::kMostDigits;
using embedded::kNumericPlaces;

// Where both operands have at most so many digits, DuckDB gives the result no more.
constexpr int kNarrowDigits = 18;

// DuckDB would narrow a constant to the smallint beside it, and any exact number to a real.
void Promote(ClientContext& connection, Arguments& operands) {
  for (const size_t side : {0, 1}) {
    Bound& operand = operands[side];
    const Bound& other = operands[1 - side];
    if (KindOf(operand) == Kind::kReal && IsExact(KindOf(other))) CastInPlace(connection, operand, LogicalType::DOUBLE);
    if (operand->return_type == LogicalType::SMALLINT && other->return_type == LogicalType::INTEGER) {
      CastInPlace(connection, operand, LogicalType::INTEGER);
    }
  }
}

bool AreNumeric(const Arguments& operands) {
  const Kind left = KindOf(operands[0]);
  const Kind right = KindOf(operands[1]);
  return IsExact(left) && IsExact(right) && (left == Kind::kNumeric || right == Kind::kNumeric);
}

// PostgreSQL gives a bare NULL the other operand's type if there is such an operator, and else takes it for an
// interval. DuckDB would take its cheapest operator, or could not choose.
void TypeNullBesideTime(bool subtracts, ClientContext& connection, Bound& null, const LogicalType& time) {
  if (null->return_type != LogicalType::SQLNULL) return;
  // A parameter has an alias, and the NULL of an earlier release's view is no constant. They keep DuckDB's reading.
  const bool is_written = null->GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONSTANT && !null->HasAlias();
  if (time == LogicalType::INTERVAL || time == LogicalType::TIME_TZ || (time == LogicalType::TIME && !subtracts)) {
    CastInPlace(connection, null, LogicalType::INTERVAL);
  } else if (subtracts && is_written && time.IsTemporal()) {
    CastInPlace(connection, null, time);
  }
}

Bound ResolveSum(bool subtracts, ClientContext& connection, Arguments& operands) {
  if (operands.size() != 2) return nullptr;
  for (const size_t side : {0, 1})
    TypeNullBesideTime(subtracts, connection, operands[side], operands[1 - side]->return_type);
  Promote(connection, operands);
  if (!AreNumeric(operands)) return nullptr;
  const Digits left = DigitsOf(operands[0]);
  const Digits right = DigitsOf(operands[1]);
  const Digits common{std::max(left.whole, right.whole), std::max(left.places, right.places)};
  if (common.all() > kNarrowDigits && DigitsOf(operands[0]->return_type).all() <= kNarrowDigits) {
    CastInPlace(connection, operands[0], DecimalWith(common));
  }
  return nullptr;
}

Bound MultiplyExactly(ClientContext& connection, Bound left, Bound right) {
  const Digits a = DigitsOf(left);
  const Digits b = DigitsOf(right);
  const Digits product{a.whole + b.whole, a.places + b.places};
  if (product.all() <= kNarrowDigits || (left->return_type.IsIntegral() && right->return_type.IsIntegral())) {
    return BindCall(connection, "*", std::move(left), std::move(right));
  }
  const int most_places = product.all() <= kMostDigits ? kMostDigits : std::max({kNumericPlaces, a.places, b.places});
  return BindProduct(std::move(left), std::move(right), std::min(product.places, most_places));
}

Bound ResolveProduct(ClientContext& connection, Arguments& operands) {
  if (operands.size() != 2) return nullptr;
  for (const size_t side : {0, 1}) {
    // An interval's factor is a float in PostgreSQL. DuckDB's whole factors have only 32 bits.
    const LogicalType type = operands[side]->return_type;
    if (operands[1 - side]->return_type == LogicalType::INTERVAL &&
        (type == LogicalType::BIGINT || type == LogicalType::HUGEINT))
      CastInPlace(connection, operands[side], LogicalType::DOUBLE);
    if (operands[side]->return_type == LogicalType::VARCHAR)
      Settle(connection, operands[side], operands[1 - side]->return_type);
  }
  Promote(connection, operands);
  for (const size_t side : {0, 1}) {
    if (KindOf(operands[1 - side]) == Kind::kNumeric)
      Settle(connection, operands[side], operands[1 - side]->return_type);
  }
  return AreNumeric(operands) ? MultiplyExactly(connection, std::move(operands[0]), std::move(operands[1])) : nullptr;
}

void RefuseZeroDivisors(duckdb::DataChunk& operands) {
  duckdb::Vector zero(duckdb::Value::INTEGER(0).DefaultCastAs(operands.data[1].GetType()));
  duckdb::SelectionVector rows(operands.size());
  const duckdb::idx_t zeros =
      duckdb::VectorOperations::Equals(operands.data[1], zero, nullptr, operands.size(), &rows, nullptr);
  duckdb::UnifiedVectorFormat dividends;
  operands.data[0].ToUnifiedFormat(operands.size(), dividends);
  for (duckdb::idx_t i = 0; i < zeros; ++i) {
    if (dividends.validity.RowIsValid(dividends.sel->get_index(rows[i]))) ThrowDivisionByZero();
  }
}

// One of DuckDB's operators, and our function that does the same but refuses to divide by zero.
struct Division {
  const char* plain;
  const char* checked;
};
constexpr Division kOfFloats{"/", kCheckedDivide};
constexpr Division kOfIntegers{"//", kCheckedIntegerDivide};
constexpr Division kRemainder{"%", kCheckedRemainder};

void AddCheck(ScalarFunction& function, const Division& division) {
  function.name = division.checked;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.function = [divide = function.function](duckdb::DataChunk& operands, duckdb::ExpressionState& state,
                                                   duckdb::Vector& result) {
    RefuseZeroDivisors(operands);
    divide(operands, state, result);
  };
}

// How a worker makes the call again.
template <const Division& kDivision>
ScalarFunction CheckedFunction() {
  const auto bind = [](ClientContext& connection, ScalarFunction& function, Arguments& operands) {
    auto& plain = duckdb::Catalog::GetSystemCatalog(connection)
                      .GetEntry<duckdb::ScalarFunctionCatalogEntry>(connection, DEFAULT_SCHEMA, kDivision.plain);
    duckdb::ErrorData error;
    const auto overload = duckdb::FunctionBinder(connection).BindFunction(plain.name, plain.functions, operands, error);
    if (!overload.IsValid()) error.Throw();
    function = plain.functions.GetFunctionByOffset(overload.GetIndex());
    auto data = function.bind != nullptr ? function.bind(connection, function, operands) : nullptr;
    AddCheck(function, kDivision);
    return data;
  };
  return {kDivision.checked, {LogicalType::ANY, LogicalType::ANY}, LogicalType::ANY, nullptr, bind};
}

Bound BindDivision(ClientContext& connection, const Division& division, Arguments& operands) {
  Bound result = BindCall(connection, division.plain, std::move(operands));
  auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(result.get());
  if (call == nullptr) return result;
  const std::optional<duckdb::Value> divisor = ValueOf(connection, *call->children[1]);
  if (divisor && !divisor->IsNull() && divisor->GetValue<double>() != 0) return result;
  AddCheck(call->function, division);
  call->is_operator = false;
  return result;
}

// Dividing by 100.0 or by 8 adds only a few, so kernels can hold the quotient in 64 bits.
int PlacesAddedBy(Decimal divisor) {
  for (int places = 0; divisor.digits != 0 && places + divisor.places < kNumericPlaces; ++places) {
    if (TenToThe(places + divisor.places) % divisor.digits == 0) return places;
  }
  return kNumericPlaces;
}

Bound DivideExactly(ClientContext& connection, Bound dividend, Bound divisor) {
  const std::optional<Decimal> above = ConstantDecimal(connection, dividend);
  const std::optional<Decimal> below = ConstantDecimal(connection, divisor);
  if (above && below && below->digits != 0) return TryBindDecimal(Divide(*above, *below));
  const int places = DigitsOf(dividend).places;
  const int needed = places + (below ? PlacesAddedBy(*below) : kNumericPlaces);
  return BindQuotient(std::move(dividend), std::move(divisor), std::clamp(kNumericPlaces, places, needed));
}

Bound ResolveQuotient(ClientContext& connection, Arguments& operands) {
  if (operands.size() != 2) return nullptr;
  if (operands[0]->return_type == LogicalType::INTERVAL)
    return BindCall(connection, kDivideInterval, std::move(operands));
  for (const size_t side : {0, 1}) Settle(connection, operands[side], operands[1 - side]->return_type);
  Promote(connection, operands);
  if (AreNumeric(operands)) return DivideExactly(connection, std::move(operands[0]), std::move(operands[1]));
  const bool are_integers = KindOf(operands[0]) == Kind::kInteger && KindOf(operands[1]) == Kind::kInteger;
  return BindDivision(connection, are_integers ? kOfIntegers : kOfFloats, operands);
}

Bound ResolveRemainder(ClientContext& connection, Arguments& operands) {
  if (operands.size() == 2) Promote(connection, operands);
  return BindDivision(connection, kRemainder, operands);
}

Bound ResolveBitwise(ClientContext& connection, Arguments& operands) {
  if (operands.size() == 2) Promote(connection, operands);
  return nullptr;
}

}  // namespace

void AddArithmetic(Rules& rules) {
  rules.Add(Replacing("+"), std::bind_front(ResolveSum, false));
  rules.Add(Replacing("-"), std::bind_front(ResolveSum, true));
  rules.Add(Replacing("*"), ResolveProduct);
  rules.Add(Replacing("/"), ResolveQuotient);
  rules.Add(Replacing("%"), ResolveRemainder);
  rules.Add(Replacing("mod"), ResolveRemainder);
  for (const char* name : {"&", "|"}) rules.Add(Replacing(name), ResolveBitwise);
  rules.Add(CheckedFunction<kOfFloats>());
  rules.Add(CheckedFunction<kOfIntegers>());
  rules.Add(CheckedFunction<kRemainder>());
}

}  // namespace varve::sql::dialect

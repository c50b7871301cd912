#include "sql/dialect/numbers/numeric_calls.h"

#include <duckdb/common/exception/binder_exception.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>

#include "embedded/numeric_type.h"
#include "sql/dialect/numbers/exact_column.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/powers.h"
#include "sql/dialect/numbers/unheld_numerics.h"
#include "sql/dialect/numbers/zero_tests.h"

namespace varve::sql::dialect {
namespace {

using duckdb::DataChunk;
using duckdb::ExpressionState;
using duckdb::hugeint_t;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::ScalarFunction;
using duckdb::Vector;

void MultiplyRows(DataChunk& operands, ExpressionState&, Vector& result) {
  if (result.GetType() == PlacedType()) {
    return ComputePlaced(operands, result, [](Decimal left, Decimal right) {
      const int places = PlacesThatFit(left.places + right.places, WholeDigits(left) + WholeDigits(right));
      return Decimal{Multiply(left, right, places), places};
    });
  }
  const int places = duckdb::DecimalType::GetScale(result.GetType());
  ComputeRows<hugeint_t>(operands, result, [=](const ExactColumn& left, const ExactColumn& right, idx_t row) {
    return ToHugeint(Multiply(left[row], right[row], places));
  });
}

void DivideRows(DataChunk& operands, ExpressionState&, Vector& result) {
  if (result.GetType() == PlacedType())
    return ComputePlaced(operands, result, [](Decimal left, Decimal right) { return Divide(left, right); });
  const int places = duckdb::DecimalType::GetScale(result.GetType());
  ComputeRows<hugeint_t>(operands, result, [=](const ExactColumn& left, const ExactColumn& right, idx_t row) {
    const auto divide = [=](Decimal dividend, Decimal divisor) {
      return Decimal{Divide(dividend, divisor, places), places};
    };
    return ToHugeint(ComputeShown(left, right, row, divide).digits);
  });
}

int TrustedDigitsOf(const LogicalType& type) {
  return KindOf(type) == Kind::kReal ? std::numeric_limits<float>::digits10 : std::numeric_limits<double>::digits10;
}

void ConvertFloats(DataChunk& operands, ExpressionState&, Vector& result) {
  Vector& floats = operands.data[0];
  const int places = duckdb::DecimalType::GetScale(result.GetType());
  const int digits = TrustedDigitsOf(floats.GetType());
  const auto convert = [&](double number) { return ToHugeint(Rescale(DecimalOfFloat(number, digits), places)); };
  if (KindOf(floats.GetType()) == Kind::kReal) {
    duckdb::UnaryExecutor::Execute<float, hugeint_t>(floats, result, operands.size(), convert);
  } else {
    duckdb::UnaryExecutor::Execute<double, hugeint_t>(floats, result, operands.size(), convert);
  }
}

ScalarFunction Product() { return DefineForPlans(kNumericMultiply, 2, MultiplyRows); }
ScalarFunction Quotient() { return DefineForPlans(kNumericDivide, 2, DivideRows); }
ScalarFunction Conversion() { return DefineForPlans(kNumericOfFloat, 1, ConvertFloats); }

struct PowerFunction {
  std::string_view name;
  size_t operands;
  Decimal (*compute)(Decimal first, Decimal last);

  ScalarFunction ForRows() const {
    return DefineForPlans(
        fmt::format("numeric_{}", name).c_str(), operands, [this](DataChunk& input, ExpressionState&, Vector& result) {
          if (result.GetType() == PlacedType()) return ComputePlaced(input, result, compute);
          ComputeRows<hugeint_t>(input, result, [&](const ExactColumn& first, const ExactColumn& last, idx_t row) {
            const auto fit = [&](Decimal one, Decimal other) {
              return Decimal{Rescale(compute(one, other), embedded::kNumericPlaces), embedded::kNumericPlaces};
            };
            return ToHugeint(ComputeShown(first, last, row, fit).digits);
          });
        });
  }
};

constexpr auto kPowerFunctions = std::to_array<PowerFunction>({
    {"sqrt", 1, [](Decimal number, Decimal) { return SquareRoot(number); }},
    {"exp", 1, [](Decimal number, Decimal) { return Exponential(number); }},
    {"ln", 1, [](Decimal number, Decimal) { return NaturalLogarithm(number); }},
    {"log10", 1, [](Decimal number, Decimal) { return Logarithm({10}, number); }},
    {"log", 2, Logarithm},
    {"power", 2, Power},
});

template <typename... Operand>
Bound Call(ScalarFunction function, const LogicalType& type, Operand... operands) {
  function.return_type = type;
  return duckdb::make_uniq<duckdb::BoundFunctionExpression>(type, std::move(function),
                                                            ArgumentsOf(std::move(operands)...), nullptr);
}

template <Bound (*kBind)(Bound, Bound, int)>
Bound ResolveToPlaces(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 3 || !IsExact(KindOf(arguments[0])) || !IsExact(KindOf(arguments[1]))) return nullptr;
  const std::optional<Decimal> places = ConstantDecimal(connection, arguments[2]);
  if (!places || places->places != 0 || places->digits < 0 || places->digits > embedded::kMostDigits) return nullptr;
  return kBind(std::move(arguments[0]), std::move(arguments[1]), static_cast<int>(places->digits));
}

}  // namespace

ScalarFunction DefineForPlans(const char* name, size_t operands, duckdb::scalar_function_t compute,
                              const LogicalType& result) {
  using Data = duckdb::unique_ptr<duckdb::FunctionData>;
  ScalarFunction function(name, duckdb::vector<LogicalType>(operands, LogicalType::ANY), result, std::move(compute));
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.bind = [](duckdb::ClientContext&, ScalarFunction& named, Arguments&) -> Data {
    throw duckdb::BinderException("No function matches: %s is for plans only", named.name);
  };
  // With these two, a call that is read from a plan is not bound again, and keeps its type.
  function.serialize = [](duckdb::Serializer&, duckdb::optional_ptr<duckdb::FunctionData>, const ScalarFunction&) {};
  function.deserialize = [](duckdb::Deserializer&, ScalarFunction&) -> Data { return nullptr; };
  return function;
}

Bound BindProduct(Bound left, Bound right, int places) {
  return Call(Product(), WidestDecimal(places), std::move(left), std::move(right));
}

Bound BindQuotient(Bound dividend, Bound divisor, int places) {
  return Call(Quotient(), WidestDecimal(places), std::move(dividend), std::move(divisor));
}

Bound BindNumericOfFloat(Bound number, int places) {
  return Call(Conversion(), WidestDecimal(places), std::move(number));
}

Bound BindNumericOfFloat(duckdb::ClientContext& connection, Bound number) {
  const std::optional<duckdb::Value> value = ValueOf(connection, *number);
  if (!value || value->IsNull()) return BindNumericOfFloat(std::move(number), embedded::kNumericPlaces);
  const auto constant = value->GetValue<double>();
  Bound exact = std::isfinite(constant)
                    ? TryBindDecimal(Trimmed(DecimalOfFloat(constant, TrustedDigitsOf(value->type()))))
                    : nullptr;
  if (exact) return exact;
  // As a DOUBLE, a REAL has digits that were never meant.
  if (KindOf(number) == Kind::kReal)
    number = BindCast(connection, BindConstant(value->ToString()), LogicalType::DOUBLE);
  return BindCall(connection, kUnheldFloat, std::move(number));
}

Bound BindPower(duckdb::ClientContext& connection, std::string_view name, Arguments& arguments) {
  if (name == "pow" || name == "^") name = "power";
  if (name == "log" && arguments.size() == 1) name = "log10";
  const auto* function = std::ranges::find(kPowerFunctions, name, &PowerFunction::name);
  if (function == kPowerFunctions.end() || function->operands != arguments.size() ||
      !std::ranges::all_of(arguments, [](const Bound& argument) { return IsExact(KindOf(argument)); })) {
    return nullptr;
  }
  const std::optional<Decimal> first = ConstantDecimal(connection, arguments.front());
  const std::optional<Decimal> last = ConstantDecimal(connection, arguments.back());
  if (!first || !last) {
    const LogicalType type = embedded::NumericType();
    return arguments.size() == 1 ? Call(function->ForRows(), type, std::move(arguments[0]))
                                 : Call(function->ForRows(), type, std::move(arguments[0]), std::move(arguments[1]));
  }
  try {
    const Decimal result = function->compute(*first, *last);
    return result.places < embedded::kMostDigits ? TryBindDecimal(result) : nullptr;
  } catch (const duckdb::OutOfRangeException&) {
    return nullptr;
  }
}

bool RoundsByPlaces(std::string_view function) {
  return function == kNumericDivide || (absl::ConsumePrefix(&function, "numeric_") &&
                                        std::ranges::contains(kPowerFunctions, function, &PowerFunction::name));
}

void AddNumericCalls(Rules& rules) {
  for (const ScalarFunction& function : {Product(), Quotient(), Conversion(), UnlessUnderflowFunction()})
    rules.Add(function);
  for (const PowerFunction& function : kPowerFunctions) rules.Add(function.ForRows());
  rules.Add(std::string(kNumericMultiply) + kToPlaces, ResolveToPlaces<BindProduct>);
  rules.Add(std::string(kNumericDivide) + kToPlaces, ResolveToPlaces<BindQuotient>);
}

}  // namespace varve::sql::dialect

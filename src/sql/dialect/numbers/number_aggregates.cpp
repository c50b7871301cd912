// Aggregates of numbers keep DuckDB's states, which kernels and partial aggregates know. Only their results differ.

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/common/vector_operations/binary_executor.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/aggregate_results.hpp>

#include <algorithm>

#include "embedded/average_state.h"
#include "embedded/numeric_type.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/times/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::AggregateFunction;
using duckdb::ClientContext;
using duckdb::FunctionData;
using duckdb::hugeint_t;
using duckdb::LogicalType;
using embedded::AverageState;
using embedded::kMostDigits;
using embedded::kNumericPlaces;

struct ArgumentPlaces : FunctionData {
  explicit ArgumentPlaces(int number) : places(number) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<ArgumentPlaces>(places); }
  bool Equals(const FunctionData& other) const override { return places == other.Cast<ArgumentPlaces>().places; }

  int places;
};

hugeint_t ExactAverage(const Decimal& sum, uint64_t count, const LogicalType& type) {
  const Decimal quotient = Divide(sum.places == kNumericPlaces ? Trimmed(sum) : sum, {count});
  return ToHugeint(Rescale(quotient, duckdb::DecimalType::GetScale(type)));
}

void AverageOfSum(duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
  const int places = DigitsOf(arguments.data[0].GetType()).places;
  const auto compute = [&](auto average) {
    duckdb::BinaryExecutor::Execute<hugeint_t, int64_t, decltype(average(0, 0))>(arguments.data[0], arguments.data[1],
                                                                                 result, arguments.size(), average);
  };
  if (result.GetType() != LogicalType::DOUBLE) {
    return compute(
        [&](hugeint_t sum, int64_t count) { return ExactAverage({ToInt128(sum), places}, count, result.GetType()); });
  }
  // In the steps of DuckDB's avg, so that the last digit is the same.
  const auto scale = duckdb::Hugeint::Cast<double>(duckdb::Hugeint::POWERS_OF_TEN[places]);
  compute([&](hugeint_t sum, int64_t count) {
    return static_cast<double>(duckdb::Hugeint::Cast<long double>(sum) / (static_cast<long double>(count) * scale));
  });
}

duckdb::unique_ptr<FunctionData> BindAverageOfSum(ClientContext&, duckdb::ScalarFunction& function,
                                                  Arguments& arguments) {
  const auto is_wide = [](const LogicalType& type) {
    return type.IsNumeric() && type.InternalType() == duckdb::PhysicalType::INT128;
  };
  function.return_type = arguments[2]->return_type;
  const bool is_exact = is_wide(function.return_type) && function.return_type != LogicalType::HUGEINT;
  if (!is_wide(arguments[0]->return_type) || (!is_exact && function.return_type != LogicalType::DOUBLE)) {
    throw duckdb::BinderException("%s takes a sum, its count and an average", kAverageOfSum);
  }
  return nullptr;
}

struct SumByCount {
  template <typename, typename State>
  static void Finalize(State& state, hugeint_t& average, duckdb::AggregateFinalizeData& call) {
    if (state.count == 0) return call.ReturnNull();
    const int places = call.input.bind_data->Cast<ArgumentPlaces>().places;
    average = ExactAverage({ToInt128(state.sum), places}, state.count, call.result.GetType());
  }
};

duckdb::unique_ptr<FunctionData> BindAverage(ClientContext& connection, AggregateFunction& function,
                                             Arguments& arguments) {
  auto& plain = duckdb::Catalog::GetSystemCatalog(connection)
                    .GetEntry<duckdb::AggregateFunctionCatalogEntry>(connection, DEFAULT_SCHEMA, "avg");
  duckdb::ErrorData error;
  const duckdb::optional_idx overload =
      duckdb::FunctionBinder(connection).BindFunction("avg", plain.functions, arguments, error);
  if (!overload.IsValid()) error.Throw();
  function = plain.functions.GetFunctionByOffset(overload.GetIndex());
  auto data = function.bind != nullptr ? function.bind(connection, function, arguments) : nullptr;
  const LogicalType& type = arguments[0]->return_type;
  if (type == LogicalType::INTERVAL) {
    function = IntervalAverage();
    function.name = kNumericAverage;
  }
  if (!IsExact(KindOf(type))) return data;

  using Narrow = AverageState<int64_t>;
  function.name = kNumericAverage;
  function.finalize = function.state_size(function) == sizeof(Narrow)
                          ? AggregateFunction::StateFinalize<Narrow, hugeint_t, SumByCount>
                          : AggregateFunction::StateFinalize<AverageState<hugeint_t>, hugeint_t, SumByCount>;
  const Digits digits = DigitsOf(type);
  // One place less lets the average of any bigints fit.
  function.return_type =
      WidestDecimal(type == LogicalType::BIGINT ? kMostDigits - digits.whole : std::max(digits.places, kNumericPlaces));
  return duckdb::make_uniq<ArgumentPlaces>(digits.places);
}

Bound ConvertResult(ClientContext& connection, const std::string& name, const LogicalType& argument, Bound result) {
  if (WrittenName(name) != "sum") return result;
  const Kind kind = KindOf(argument);
  if (kind == Kind::kReal) return BindCast(connection, std::move(result), argument);
  const bool is_narrow = kind == Kind::kInteger && argument != LogicalType::BIGINT;
  return is_narrow ? BindCast(connection, std::move(result), LogicalType::BIGINT) : std::move(result);
}

constexpr const char* kAsDouble = "fraction_as_double";
constexpr const char* kAsDoubles = "fractions_as_doubles";

// DuckDB would round what lies between two decimals to their scale.
Bound ResolveAsDouble(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const Kind kind = KindOf(arguments[0]);
  if (kind == Kind::kNumeric || kind == Kind::kReal) CastInPlace(connection, arguments[0], LogicalType::DOUBLE);
  return std::move(arguments[0]);
}

Bound ResolveAsDoubles(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1 || !arguments[0]->return_type.IsNested()) return ResolveAsDouble(connection, arguments);
  return BindCast(connection, std::move(arguments[0]), LogicalType::LIST(LogicalType::DOUBLE));
}

// The parser has renamed percentile_cont and percentile_disc, whose values are those that they order by.
void ComputePercentilesInDoubles(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"quantile_cont", "quantile_disc", "median"});
  if (call == nullptr || call->children.empty()) return;
  const auto as_double = [](Syntax& number) { number = MakeCall(kAsDouble, std::move(number)); };
  const bool orders_values =
      call->function_name != "median" && call->children.size() == 1 && call->order_bys->orders.size() == 1;
  if (call->function_name != "quantile_disc") {
    as_double(orders_values ? call->order_bys->orders[0].expression : call->children[0]);
  }
  // Only a fraction that is a double gets PostgreSQL's rounding.
  if (orders_values) call->children[0] = MakeCall(kAsDoubles, std::move(call->children[0]));
}

}  // namespace

void AddNumberAggregates(Rules& rules) {
  for (const std::string& name : {Replacing("avg"), std::string(kNumericAverage)}) {
    duckdb::AggregateFunctionSet average(name);
    average.AddFunction(AggregateFunction({LogicalType::ANY}, LogicalType::ANY, nullptr, nullptr, nullptr, nullptr,
                                          nullptr, duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING, nullptr,
                                          BindAverage));
    rules.Add(average);
  }
  rules.Add(duckdb::ScalarFunction(kAverageOfSum, {LogicalType::ANY, LogicalType::BIGINT, LogicalType::ANY},
                                   LogicalType::ANY, AverageOfSum, BindAverageOfSum));
  duckdb::aggregate_result_converter = ConvertResult;
  rules.Add(kAsDouble, ResolveAsDouble);
  rules.Add(kAsDoubles, ResolveAsDoubles);
  rules.OnExpression(ComputePercentilesInDoubles);
}

}  // namespace varve::sql::dialect

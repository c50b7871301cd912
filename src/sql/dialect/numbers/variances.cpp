#include "sql/dialect/numbers/variances.h"

#include <duckdb/common/exception/binder_exception.hpp>

#include <boost/multiprecision/cpp_int.hpp>

#include <algorithm>
#include <array>
#include <ranges>

#include "embedded/numeric_type.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/unknown_places.h"
#include "sql/dialect/syntax.h"

namespace varve::sql::dialect {
namespace {

using duckdb::AggregateFunction;
using duckdb::hugeint_t;
using duckdb::LogicalType;
using embedded::kMostDigits;
using embedded::kNumericPlaces;
using Unsigned = unsigned __int128;
// It holds the count times the sum of squares, which has at most 382 bits.
using Wide = boost::multiprecision::uint512_t;

// A sum that no number of rows overflows. Its lowest word comes first, and a negative one is in two's complement.
template <size_t kWords>
struct LongSum {
  // Adds number * 2^(64 * first). `fill` stands for each of the number's higher words.
  [[gnu::always_inline]] void Add(Unsigned number, size_t first = 0, uint64_t fill = 0) {
    Unsigned carry = 0;
#pragma GCC unroll 5
    for (size_t i = first; i < kWords; ++i) {
      carry = (carry >> 64) + words[i] + static_cast<uint64_t>(number);
      words[i] = static_cast<uint64_t>(carry);
      number = number >> 64 | Unsigned{fill} << 64;
    }
  }
  void Absorb(const LongSum& other) {
    for (size_t i = 0; i < kWords; ++i) Add(other.words[i], i);
  }
  Wide Magnitude() const {
    const bool is_negative = words.back() >> 63 != 0;
    Wide number = 0;
    for (const uint64_t word : words | std::views::reverse) number = number << 64 | (is_negative ? ~word : word);
    return is_negative ? number + 1 : number;
  }

  std::array<uint64_t, kWords> words;
};

// Of values that have so many words.
template <size_t kWords>
struct PowerSums {
  [[gnu::always_inline]] void Add(Int128 value) {
    ++count;
    sum.Add(value, 0, value < 0 ? ~uint64_t{0} : 0);
    if constexpr (kWords == 1) {
      squares.Add(value * value);
    } else {
      const Unsigned magnitude = value < 0 ? -static_cast<Unsigned>(value) : value;
      const Unsigned low = static_cast<uint64_t>(magnitude);
      const Unsigned high = magnitude >> 64;
      squares.Add(low * low);
      squares.Add(2 * low * high, 1);
      squares.Add(high * high, 2);
    }
  }
  void Add(hugeint_t value) { Add(ToInt128(value)); }

  uint64_t count;
  LongSum<kWords + 1> sum;
  LongSum<2 * kWords + 1> squares;
};

// Of values that each come with their places.
struct PlacedSums : PowerSums<2> {
  int most_places;
};

struct Statistic : duckdb::FunctionData {
  Statistic(std::string_view name, const LogicalType& argument, bool is_given_places)
      : is_root(name.starts_with("stddev")),
        is_of_sample(!name.ends_with("_pop")),
        places(DigitsOf(argument).places),
        has_idle_zeros(is_given_places || embedded::IsNumericType(argument)) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<Statistic>(*this); }
  bool Equals(const FunctionData& other) const override { return fields() == other.Cast<Statistic>().fields(); }
  std::tuple<bool, bool, int, bool> fields() const { return {is_root, is_of_sample, places, has_idle_zeros}; }

  bool is_root;
  bool is_of_sample;
  int places;  // Of the values.
  bool has_idle_zeros;
};

Wide WideTenToThe(int exponent) {
  return exponent <= kMostDigits ? Wide(TenToThe(exponent))
                                 : WideTenToThe(exponent - kMostDigits) * WideTenToThe(kMostDigits);
}

// Cuts digits / 10^places off after its first 38 digits.
Decimal FirstDigits(Wide digits, int places) {
  for (const Wide limit = WideTenToThe(kMostDigits); digits >= limit; --places) digits /= 10;
  return {static_cast<Int128>(digits), places};
}

// As PostgreSQL does, it rounds the variance as any quotient, and gives the root of that the same places. The
// result has those, and the digits of embedded::NumericType().
Decimal Compute(const Statistic& statistic, uint64_t count, Wide sum, Wide squares, int most_places) {
  int places_of_squares = 2 * statistic.places;
  while (statistic.has_idle_zeros && places_of_squares > 0 && sum % 10 == 0 && squares % 100 == 0) {
    sum /= 10;
    squares /= 100;
    places_of_squares -= 2;
  }
  const Wide dividend = squares * count - sum * sum;
  if (dividend == 0) return {};  // PostgreSQL gives a bare 0 here, without dividing.
  const Int128 divisor = Int128{count} * (statistic.is_of_sample ? count - 1 : count);
  const int places = std::max({PlacesOfQuotient(FirstDigits(dividend, places_of_squares), {divisor}), places_of_squares,
                               2 * std::min(most_places, kNumericPlaces)});
  // Half of twice the result, rounded up, is the nearest whole number.
  const auto halve = [](const Wide& twice) { return (twice + 1) >> 1; };
  Wide digits = halve(2 * dividend * WideTenToThe(places - places_of_squares) / Wide(divisor));
  if (statistic.is_root) digits = halve(sqrt(4 * digits * WideTenToThe(places)));
  if (places > kNumericPlaces) digits = halve(2 * digits / WideTenToThe(places - kNumericPlaces));
  return {Rescale(FirstDigits(digits, std::min(places, kNumericPlaces)), kNumericPlaces), places};
}

// The steps of an aggregate, as DuckDB calls them.
struct Steps {
  static bool IgnoreNull() { return true; }
  static void Initialize(auto& state) { state = {}; }

  template <typename Value, typename State, typename>
  [[gnu::always_inline]] static void Operation(State& state, const Value& value, duckdb::AggregateUnaryInput&) {
    state.Add(value);
  }

  template <typename Value, typename State, typename>
  static void ConstantOperation(State& state, const Value& value, duckdb::AggregateUnaryInput&, duckdb::idx_t rows) {
    for (; rows > 0; --rows) state.Add(value);
  }

  template <typename Value, typename Places, typename State, typename>
  static void Operation(State& state, const Value& value, const Places& places, duckdb::AggregateBinaryInput&) {
    state.Add(value);
    state.most_places = std::max(state.most_places, places);
  }

  template <typename State, typename>
  static void Combine(const State& from, State& to, duckdb::AggregateInputData&) {
    if constexpr (std::same_as<State, PlacedSums>) to.most_places = std::max(to.most_places, from.most_places);
    to.count += from.count;
    to.sum.Absorb(from.sum);
    to.squares.Absorb(from.squares);
  }

  template <typename Result, typename State>
  static void Finalize(State& state, Result& result, duckdb::AggregateFinalizeData& call) {
    const auto& statistic = call.input.bind_data->Cast<Statistic>();
    if (state.count <= (statistic.is_of_sample ? 1 : 0)) return call.ReturnNull();
    int most_places = 0;
    if constexpr (std::same_as<State, PlacedSums>) most_places = state.most_places;
    const auto compute = [&](int places) {
      return Compute(statistic, state.count, state.sum.Magnitude(), state.squares.Magnitude(), places);
    };
    const auto [digits, places] = most_places < catalog::kUnknownPlaces
                                      ? compute(most_places)
                                      : AgreedDigits(compute(0), compute(MostPlacesIfUnknown(statistic.places)));
    if constexpr (std::same_as<Result, hugeint_t>) {
      result = ToHugeint(digits);
    } else {
      result = std::min(places, catalog::kUnknownPlaces);
    }
  }
};

template <typename Value>
AggregateFunction Over(const LogicalType& argument) {
  using State = PowerSums<sizeof(Value) <= sizeof(uint64_t) ? 1 : 2>;
  return AggregateFunction::UnaryAggregate<State, Value, hugeint_t, Steps>(argument, embedded::NumericType());
}

AggregateFunction OverExact(const LogicalType& argument) {
  if (argument.InternalType() == duckdb::PhysicalType::INT16) return Over<int16_t>(argument);
  if (argument.InternalType() == duckdb::PhysicalType::INT32) return Over<int32_t>(argument);
  if (argument.InternalType() == duckdb::PhysicalType::INT64) return Over<int64_t>(argument);
  if (argument.InternalType() == duckdb::PhysicalType::INT128) return Over<hugeint_t>(argument);
  return OverExact(KindOf(argument) == Kind::kInteger ? LogicalType::BIGINT : LogicalType::HUGEINT);
}

AggregateFunction OverPlaced(std::string_view name, const LogicalType& argument) {
  const LogicalType places = LogicalType::INTEGER;
  return name == kPlacesOfSampleVariance || name == kPlacesOfPopulationVariance
             ? AggregateFunction::BinaryAggregate<PlacedSums, hugeint_t, int32_t, int32_t, Steps>(argument, places,
                                                                                                  places)
             : AggregateFunction::BinaryAggregate<PlacedSums, hugeint_t, int32_t, hugeint_t, Steps>(
                   argument, places, embedded::NumericType());
}

}  // namespace

duckdb::unique_ptr<duckdb::FunctionData> BindVariance(duckdb::ClientContext&, AggregateFunction& function,
                                                      Arguments& arguments) {
  const LogicalType& argument = arguments[0]->return_type;
  const bool is_given_places = arguments.size() == 2;
  if (!IsExact(KindOf(argument))) {
    if (is_given_places) throw duckdb::BinderException("No function matches: only an exact number has places");
    return nullptr;
  }
  const std::string name = function.name;
  function = is_given_places ? OverPlaced(name, WidestDecimal(DigitsOf(argument).places)) : OverExact(argument);
  function.name = name;
  function.order_dependent = duckdb::AggregateOrderDependent::NOT_ORDER_DEPENDENT;
  return duckdb::make_uniq<Statistic>(WrittenName(name), argument, is_given_places);
}

}  // namespace varve::sql::dialect

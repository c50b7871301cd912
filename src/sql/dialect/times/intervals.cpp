// Makes, justifies, adds up and averages intervals.

#include <cmath>

#include "embedded/instance.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/times/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::Interval;
using duckdb::interval_t;
using duckdb::LogicalType;

template <typename Field = int32_t>
Field Narrowed(auto number) {
  constexpr auto kLeast = static_cast<decltype(number)>(std::numeric_limits<Field>::min());
  if (number >= kLeast && number < -kLeast) return static_cast<Field>(number);
  embedded::ThrowThroughDuckDb(Error(sqlstate::kDatetimeOverflow, "the interval is too long"));
}

// A month's fraction becomes days and a day's becomes time, each rounded to six places.
interval_t Divide(interval_t span, double divisor) {
  if (divisor == 0) throw Error("22012", "division by zero");
  constexpr auto kMillion = static_cast<double>(Interval::MICROS_PER_SEC);
  const auto rounded = [](double number) { return std::rint(number * kMillion) / kMillion; };
  const int32_t months = Narrowed(span.months / divisor);
  const int32_t days = Narrowed(span.days / divisor);
  const double more_days = rounded((span.months / divisor - months) * Interval::DAYS_PER_MONTH);
  const double seconds =
      rounded((span.days / divisor - days + more_days - std::trunc(more_days)) * Interval::SECS_PER_DAY);
  const double micros =
      static_cast<double>(span.micros) / divisor + std::fmod(seconds, Interval::SECS_PER_DAY) * kMillion;
  return {months, Narrowed(days + std::trunc(more_days) + std::trunc(seconds / Interval::SECS_PER_DAY)),
          Narrowed<int64_t>(std::rint(micros))};
}

// Moves whole days out of the time, and whole months out of the days, which leaves those fields with one sign.
template <bool kHours, bool kDays>
interval_t Justify(Row row) {
  auto span = row.Get<interval_t>(0);
  __int128_t days = span.days + (kDays ? int64_t{span.months} * Interval::DAYS_PER_MONTH : 0);
  if (kHours) {
    const __int128_t micros = days * Interval::MICROS_PER_DAY + span.micros;
    days = micros / Interval::MICROS_PER_DAY;
    span.micros = static_cast<int64_t>(micros % Interval::MICROS_PER_DAY);
  }
  if (kDays) span.months = Narrowed(days / Interval::DAYS_PER_MONTH);
  span.days = Narrowed(kDays ? days % Interval::DAYS_PER_MONTH : days);
  return span;
}

struct Total {
  void Add(interval_t more, int64_t terms) {
    sum = {Narrowed(int64_t{sum.months} + more.months), Narrowed(int64_t{sum.days} + more.days),
           Narrowed<int64_t>(__int128_t{sum.micros} + more.micros)};
    count += terms;
  }

  int64_t count;
  interval_t sum;
};

template <bool kDivides>
struct AddUp {
  static bool IgnoreNull() { return true; }
  static void Initialize(Total& total) { total = {}; }

  template <typename, typename, typename>
  static void Operation(Total& total, const interval_t& span, duckdb::AggregateUnaryInput&) {
    total.Add(span, 1);
  }
  template <typename, typename, typename>
  static void ConstantOperation(Total& total, const interval_t& span, duckdb::AggregateUnaryInput&, size_t count) {
    for (size_t i = 0; i < count; ++i) total.Add(span, 1);
  }
  template <typename, typename>
  static void Combine(const Total& part, Total& total, duckdb::AggregateInputData&) {
    total.Add(part.sum, part.count);
  }
  template <typename, typename>
  static void Finalize(Total& total, interval_t& result, duckdb::AggregateFinalizeData& call) {
    if (total.count == 0) return call.ReturnNull();
    result = kDivides ? Divide(total.sum, static_cast<double>(total.count)) : total.sum;
  }

  static duckdb::AggregateFunction Function() {
    return duckdb::AggregateFunction::UnaryAggregate<Total, interval_t, interval_t, AddUp>(LogicalType::INTERVAL,
                                                                                           LogicalType::INTERVAL);
  }
};

constexpr const char* kMacros = R"(
CREATE MACRO make_interval(years := 0, months := 0, weeks := 0, days := 0, hours := 0, mins := 0, secs := 0) AS
  to_years(years::INTEGER) + to_months(months::INTEGER) + to_weeks(weeks::INTEGER) + to_days(days::INTEGER)
  + to_hours(hours::INTEGER) + to_minutes(mins::INTEGER) + to_microseconds((secs::DOUBLE * 1000000)::BIGINT);
)";

Bound ResolveDistanceOf(duckdb::ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  if (!arguments[0]->return_type.IsTemporal()) return std::move(arguments[0]);
  return BindConstant(duckdb::Value::INTERVAL({}));
}

}  // namespace

duckdb::AggregateFunction IntervalAverage() { return AddUp<true>::Function(); }

void AddIntervals(Rules& rules) {
  const LogicalType span = LogicalType::INTERVAL;
  rules.AddMacros(kMacros);
  rules.Add(kDistanceOf, ResolveDistanceOf);
  rules.Add(ByRow("justify_hours", {span}, span, &Justify<true, false>));
  rules.Add(ByRow("justify_days", {span}, span, &Justify<false, true>));
  rules.Add(ByRow("justify_interval", {span}, span, &Justify<true, true>));
  rules.Add(ByRow(kDivideInterval, {span, LogicalType::DOUBLE}, span,
                  [](Row row) { return Divide(row.Get<interval_t>(0), row.Get<double>(1)); }));
  duckdb::AggregateFunctionSet sum("sum");
  sum.AddFunction(AddUp<false>::Function());
  rules.Add(sum);
}

}  // namespace varve::sql::dialect

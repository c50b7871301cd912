// extract gives a numeric and date_part a double, so dividing either keeps the fraction. Seconds have theirs too.

#include <duckdb/common/enums/date_part_specifier.hpp>

#include <algorithm>

#include "sql/dialect/by_row.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/times/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::DatePartSpecifier;
using duckdb::LogicalType;

constexpr const char* kExtract = "extract_numeric";
constexpr const char* kIntervalQuarter = "interval_quarter";
constexpr const char* kDecade = "decade_of_year";
constexpr int kSecondPlaces = 6;
constexpr int kMillisecondPlaces = 3;
// The hours of an interval need the most.
constexpr int kFieldDigits = 10;
// Of the seconds since 1970, which last for 31,000 years so. With their fraction, they fit in 64 bits.
constexpr int kEpochDigits = 12;

// Empty for NULL, for a parameter without a value, and for DuckDB's list of fields.
std::optional<DatePartSpecifier> FieldOf(ClientContext& connection, const Arguments& arguments) {
  if (arguments.size() != 2 || arguments[0]->return_type.IsNested()) return std::nullopt;
  RequireConstant(*arguments[0], "the field of date_part");
  const std::optional<duckdb::Value> name = ValueOf(connection, *arguments[0]);
  DatePartSpecifier field{};
  return name && duckdb::TryGetDatePartSpecifier(name->ToString(), field) ? std::optional(field) : std::nullopt;
}

Bound BindField(ClientContext& connection, const std::string& field, Bound time) {
  Bound value = BindCall(connection, "date_part", BindConstant(field), time->Copy());
  return GuardField(connection, duckdb::GetDatePartSpecifier(field), *time, std::move(value));
}

// DuckDB counts the decades before year 1 and the quarters of a negative interval otherwise.
Bound BindWholeField(ClientContext& connection, DatePartSpecifier field, Arguments& arguments) {
  using enum DatePartSpecifier;
  Bound& time = arguments[1];
  const bool is_interval = time->return_type == LogicalType::INTERVAL;
  if (is_interval && field == QUARTER) return BindCall(connection, kIntervalQuarter, std::move(time));
  if (is_interval && field == WEEK) {
    return BindCall(connection, "//", BindField(connection, "day", std::move(time)), BindConstant(7));
  }
  if (!is_interval && field == DECADE)
    return BindCall(connection, kDecade, BindField(connection, "year", std::move(time)));
  return BindField(connection, ValueOf(connection, *arguments[0]).value_or("").ToString(), std::move(time));
}

int64_t QuarterOfInterval(Row row) {
  const int32_t months = row.Get<duckdb::interval_t>(0).months;
  return months % duckdb::Interval::MONTHS_PER_YEAR / duckdb::Interval::MONTHS_PER_QUARTER + (months < 0 ? -1 : 1);
}

// Decade 0 begins with 1 BC.
int64_t DecadeOfYear(Row row) {
  return (row.Number(0) > 0 ? row.Number(0) : std::max<int64_t>(row.Number(0), INT32_MIN) - 8) / 10;
}

Bound MovePoint(ClientContext& connection, Bound micros, int places) {
  return BindCall(connection, Replacing("*"), std::move(micros), TryBindDecimal({1, places}));
}

Bound BindSeconds(ClientContext& connection, DatePartSpecifier field, Bound time) {
  Bound micros = BindCast(connection, BindField(connection, "microseconds", std::move(time)),
                          DecimalWith({.whole = kFieldDigits}));
  return MovePoint(connection, std::move(micros),
                   field == DatePartSpecifier::SECOND ? kSecondPlaces : kMillisecondPlaces);
}

// Unlike DuckDB's epoch_us, it gives a year 365.25 days.
void MeasureIntervals(duckdb::DataChunk& arguments, duckdb::ExpressionState&, duckdb::Vector& result) {
  using duckdb::Interval;
  duckdb::UnaryExecutor::Execute<duckdb::interval_t, int64_t>(
      arguments.data[0], result, arguments.size(), [](duckdb::interval_t span) {
        constexpr int64_t kBeyondTwelveMonths = 21 * Interval::MICROS_PER_DAY / 4;
        const Int128 micros =
            Interval::GetMicro(span) + Int128{span.months / Interval::MONTHS_PER_YEAR} * kBeyondTwelveMonths;
        if (micros != static_cast<int64_t>(micros))
          throw duckdb::OutOfRangeException("The interval is too long to count its microseconds");
        return static_cast<int64_t>(micros);
      });
}

Bound BindEpoch(ClientContext& connection, Bound time) {
  if (time->return_type == LogicalType::DATE) {
    Bound seconds = BindCast(connection, BindField(connection, "epoch", std::move(time)), LogicalType::BIGINT);
    return BindCast(connection, std::move(seconds), DecimalWith({.whole = kEpochDigits}));
  }
  if (time->return_type == LogicalType::TIME_TZ) {
    return BindCast(connection, BindField(connection, "epoch", std::move(time)),
                    DecimalWith({kFieldDigits, kSecondPlaces}));
  }
  const char* function = time->return_type == LogicalType::INTERVAL ? kIntervalMicros : "epoch_us";
  Bound micros = GuardField(connection, DatePartSpecifier::EPOCH, *time, BindCall(connection, function, time->Copy()));
  Bound seconds = MovePoint(connection, std::move(micros), kSecondPlaces);
  return BindCast(connection, std::move(seconds), DecimalWith({kEpochDigits, kSecondPlaces}));
}

// As a float, the day's fraction would have only eight places.
Bound BindJulianDay(ClientContext& connection, Bound time) {
  if (time->return_type == LogicalType::DATE)
    return BindCast(connection, BindField(connection, "julian", std::move(time)), DecimalWith({.whole = kFieldDigits}));
  time = BindCast(connection, std::move(time), LogicalType::TIMESTAMP);
  Bound micros = BindCall(connection, "epoch_us", BindCast(connection, time->Copy(), LogicalType::TIME));
  Bound fraction = BindCall(connection, Replacing("/"),
                            BindCast(connection, std::move(micros), DecimalWith({.whole = kEpochDigits})),
                            BindConstant(duckdb::Value::BIGINT(duckdb::Interval::MICROS_PER_DAY)));
  Bound day = BindJulianDay(connection, BindCast(connection, std::move(time), LogicalType::DATE));
  return BindCall(connection, "+", std::move(day), std::move(fraction));
}

Bound ResolveExtract(ClientContext& connection, Arguments& arguments) {
  using enum DatePartSpecifier;
  const std::optional<DatePartSpecifier> field = FieldOf(connection, arguments);
  if (field == SECOND || field == MILLISECONDS) return BindSeconds(connection, *field, std::move(arguments[1]));
  if (field == EPOCH) return BindEpoch(connection, std::move(arguments[1]));
  if (!field) return BindCall(connection, "date_part", std::move(arguments));
  if (field == JULIAN_DAY) return BindJulianDay(connection, std::move(arguments[1]));
  return BindCast(connection, BindWholeField(connection, *field, arguments), DecimalWith({.whole = kFieldDigits}));
}

Bound ResolveDatePart(ClientContext& connection, Arguments& arguments) {
  const std::optional<DatePartSpecifier> field = FieldOf(connection, arguments);
  if (!field) {
    Bound call = BindCall(connection, "date_part", std::move(arguments));
    return call->return_type.IsNested() ? std::move(call) : BindCast(connection, std::move(call), LogicalType::DOUBLE);
  }
  const bool has_fraction = field == DatePartSpecifier::SECOND || field == DatePartSpecifier::MILLISECONDS;
  Bound value = has_fraction ? BindSeconds(connection, *field, std::move(arguments[1]))
                             : BindWholeField(connection, *field, arguments);
  return BindCast(connection, std::move(value), LogicalType::DOUBLE);
}

// The parser writes extract as date_part, and names the schema.
void RedirectExtract(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"date_part"});
  if (call != nullptr && call->schema == DEFAULT_SCHEMA) call->function_name = kExtract;
}

}  // namespace

void AddTimeFields(Rules& rules) {
  rules.OnExpression(RedirectExtract);
  rules.Add(ByRow(kIntervalQuarter, {LogicalType::INTERVAL}, LogicalType::BIGINT, &QuarterOfInterval));
  rules.Add(ByRow(kDecade, {LogicalType::BIGINT}, LogicalType::BIGINT, &DecadeOfYear));
  rules.Add(kExtract, ResolveExtract);
  rules.Add(Replacing("date_part"), ResolveDatePart);
  rules.Add(duckdb::ScalarFunction(kIntervalMicros, {LogicalType::INTERVAL}, LogicalType::BIGINT, MeasureIntervals));
}

}  // namespace varve::sql::dialect

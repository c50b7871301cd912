// Where PostgreSQL needs a timestamp, a date stands for its midnight in the session's zone. A difference of two
// instants is the time that has passed, whatever the clocks did meanwhile.

#include <duckdb/planner/expression/list.hpp>

#include <absl/strings/ascii.h>

#include "sql/dialect/by_row.h"
#include "sql/dialect/times/midnights.h"
#include "sql/dialect/times/parts.h"
#include "sql/followed_settings.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::Interval;
using duckdb::interval_t;
using duckdb::LogicalType;
using duckdb::timestamp_t;
using duckdb::Value;

constexpr const char* kZone = "pg_zone";
constexpr const char* kInUtc = "pg_in_utc";
constexpr const char* kFinite = "pg_finite";
constexpr const char* kFiniteInstant = "pg_finite_instant";

// A bare offset counts westward, as it does after the name UTC.
std::string ZoneOfText(Row row) {
  const std::string_view name = row.Text(0);
  const bool is_bare = std::ranges::none_of(name, absl::ascii_isalpha) && !name.starts_with('<');
  const std::string_view offset = name.substr(name.find_last_of("+-") + 1);
  if (offset.size() > 2 && std::ranges::all_of(offset, absl::ascii_isdigit) && offset != "0000") {
    throw Error(sqlstate::kInvalidParameter,
                "the zone \"{}\" would be {} hours from UTC; give an interval, such as INTERVAL '+05:30'", name,
                offset);
  }
  return fmt::format("{}{}", is_bare && !name.empty() ? "UTC" : "", name);
}

// An interval counts eastward.
std::string ZoneOfInterval(Row row) {
  const auto east = row.Get<interval_t>(0);
  const int64_t seconds = std::abs(east.micros / Interval::MICROS_PER_SEC);
  if (east.months != 0 || east.days != 0 || seconds > duckdb::dtime_tz_t::MAX_OFFSET) {
    throw Error(sqlstate::kInvalidParameter, "an interval that stands for a zone must be under 16 hours");
  }
  return fmt::format("UTC{}{}:{:02}:{:02}", east.micros < 0 ? '+' : '-', seconds / Interval::SECS_PER_HOUR,
                     seconds / Interval::SECS_PER_MINUTE % Interval::MINS_PER_HOUR,
                     seconds % Interval::SECS_PER_MINUTE);
}

Bound AtZone(ClientContext& connection, const Bound& zone, Bound time) {
  return BindCall(connection, "timezone", BindCall(connection, kZone, zone->Copy()), std::move(time));
}

bool IsDateOrText(const Bound& time) { return time->return_type == LogicalType::DATE || IsText(time->return_type); }

Bound ResolveAtZone(ClientContext& connection, Arguments& arguments) {
  if (arguments.empty() || arguments.size() > 2) return nullptr;
  Bound& time = arguments.back();
  if (IsDateOrText(time)) time = BindCast(connection, std::move(time), LogicalType::TIMESTAMP_TZ);
  if (arguments.size() == 2) return AtZone(connection, arguments[0], std::move(time));
  SettingsWatch::Note({.converts_by_zone = true});
  return AtZone(connection, BindConstant(connection.GetClientProperties().time_zone), std::move(time));
}

// A unit below a day keeps the instant's offset, which matters in an hour that repeats.
Bound TruncateInZone(ClientContext& connection, const Bound& unit, const Bound& instant, const Bound& zone) {
  const auto truncate = [&](Bound time) { return BindCall(connection, "date_trunc", unit->Copy(), std::move(time)); };
  const Bound local = AtZone(connection, zone, instant->Copy());
  const Bound hour = BindConstant(Value::TIMESTAMP(timestamp_t(Interval::MICROS_PER_HOUR)));
  Bound keeps_hours = duckdb::make_uniq<duckdb::BoundComparisonExpression>(duckdb::ExpressionType::COMPARE_EQUAL,
                                                                           truncate(hour->Copy()), hour->Copy());
  Bound keeps_offset = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(
      duckdb::ExpressionType::CONJUNCTION_AND, std::move(keeps_hours),
      BindCall(connection, "isfinite", instant->Copy()));
  Bound excess = BindCall(connection, "-", local->Copy(), truncate(local->Copy()));
  return duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(keeps_offset),
                                                        BindCall(connection, "-", instant->Copy(), std::move(excess)),
                                                        AtZone(connection, zone, truncate(local->Copy())));
}

Bound ResolveTruncation(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() < 2) return nullptr;
  if (arguments.size() == 2 && arguments[1]->return_type == LogicalType::DATE) {
    return BindCast(connection, BindCall(connection, "date_trunc", std::move(arguments)), LogicalType::TIMESTAMP_TZ);
  }
  if (arguments.size() == 3 || IsText(arguments[1]->return_type)) {
    arguments[1] = BindCast(connection, std::move(arguments[1]), LogicalType::TIMESTAMP_TZ);
  }
  return arguments.size() == 3 ? TruncateInZone(connection, arguments[0], arguments[1], arguments[2]) : nullptr;
}

Bound ResolveDifference(ClientContext& connection, Arguments& operands) {
  const auto count = [&](const LogicalType& type) {
    return std::ranges::count(operands, type, &duckdb::Expression::return_type);
  };
  if (operands.size() != 2) return nullptr;
  if (count(LogicalType::TIME) > 0 && count(LogicalType::TIME) + count(LogicalType::VARCHAR) == 2) {
    for (Bound& time : operands)
      time = SinceMidnight(connection, BindCast(connection, std::move(time), LogicalType::TIME));
  }
  // In UTC, DuckDB's difference is right too, but it takes microseconds since it counts days by a calendar.
  if (count(LogicalType::TIMESTAMP_TZ) < (IsInUtc(connection) ? 2 : 1)) return nullptr;
  Bound difference = BindCall(connection, "-", std::move(operands));
  auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(difference.get());
  if (call == nullptr || call->return_type != LogicalType::INTERVAL) return difference;
  for (Bound& instant : call->children) instant = BindCall(connection, kInUtc, std::move(instant));
  return BindCall(connection, "-", std::move(call->children));
}

// DuckDB's date_add is its operator, which also takes a number of days.
Bound ResolveShift(const char* sign, ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) {
    throw Error(sqlstate::kNotSupported, "date_add and date_subtract take a time and an interval, and no zone");
  }
  if (arguments[1]->return_type == LogicalType::INTERVAL || IsText(arguments[1]->return_type)) {
    arguments[1] = BindCast(connection, std::move(arguments[1]), LogicalType::INTERVAL);
    if (IsDateOrText(arguments[0]) || IsLocalTimestamp(arguments[0]->return_type)) {
      arguments[0] = BindCast(connection, std::move(arguments[0]), LogicalType::TIMESTAMP_TZ);
    }
  }
  return BindCall(connection, sign, std::move(arguments));
}

// age compares what the clocks showed. This gives that for the first of its arguments. Two instants stay instants,
// since in a repeated hour only they tell which is the later.
Bound ResolveOnTheClock(ClientContext& connection, Arguments& arguments) {
  if (arguments.empty()) return nullptr;
  const bool has_date =
      std::ranges::contains(arguments, LogicalType(LogicalType::DATE), &duckdb::Expression::return_type);
  if (arguments[0]->return_type != LogicalType::DATE) GiveCommonTimeType(connection, arguments);
  if (arguments.size() == 2 && !has_date && arguments[0]->return_type == LogicalType::TIMESTAMP_TZ)
    return BindCall(connection, kFiniteInstant, std::move(arguments[0]));
  return BindCall(connection, kFinite, BindCast(connection, std::move(arguments[0]), LogicalType::TIMESTAMP));
}

timestamp_t RequireFinite(Row row) {
  if (duckdb::Timestamp::IsFinite(row.Get<timestamp_t>(0))) return row.Get<timestamp_t>(0);
  throw Error(sqlstate::kDatetimeOverflow, "an interval cannot be infinite");
}

void CastTimes(ClientContext& connection, Bound& operand, const LogicalType& target, bool) {
  const LogicalType source = operand->return_type;
  if (Bound* local = LocalMidnightOf(*operand); local && target == LogicalType::DATE) {
    operand = std::move(*local);
  } else if (source == LogicalType::TIMESTAMP_TZ && target == LogicalType::TIME) {
    operand = BindCast(connection, std::move(operand), LogicalType::TIMESTAMP);
  } else if (source == LogicalType::INTERVAL && target == LogicalType::TIME) {
    operand = BindCall(connection, "+", BindConstant(Value::DATE(duckdb::date_t(0))), std::move(operand));
  } else if (source == LogicalType::TIME && target == LogicalType::INTERVAL) {
    operand = SinceMidnight(connection, std::move(operand));
  }
}

}  // namespace

void AddZones(Rules& rules) {
  rules.Add(ByRow(kZone, {LogicalType::VARCHAR}, LogicalType::VARCHAR, &ZoneOfText));
  rules.Add(ByRow(kZone, {LogicalType::INTERVAL}, LogicalType::VARCHAR, &ZoneOfInterval));
  rules.Add(Replacing("timezone"), ResolveAtZone);
  rules.Add(Replacing("date_trunc"), ResolveTruncation);
  rules.OnCast(CastTimes);

  rules.Add(Replacing("-"), ResolveDifference);
  rules.Add(duckdb::ScalarFunction(kInUtc, {LogicalType::TIMESTAMP_TZ}, LogicalType::TIMESTAMP,
                                   [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
                                     result.Reinterpret(input.data[0]);
                                   }));
  rules.Add(Replacing("date_add"), std::bind_front(ResolveShift, "+"));
  rules.Add("date_subtract", std::bind_front(ResolveShift, "-"));

  rules.Add("pg_on_the_clock", ResolveOnTheClock);
  rules.Add(ByRow(kFinite, {LogicalType::TIMESTAMP}, LogicalType::TIMESTAMP, &RequireFinite));
  rules.Add(ByRow(kFiniteInstant, {LogicalType::TIMESTAMP_TZ}, LogicalType::TIMESTAMP_TZ, &RequireFinite));
  rules.AddMacros(R"(CREATE MACRO "pg:age"(a) AS age(pg_on_the_clock(a)),
    (a, b) AS age(pg_on_the_clock(a, b), pg_on_the_clock(b, a)))");
}

}  // namespace varve::sql::dialect

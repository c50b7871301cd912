// date_bin, the rounding of a cast, OVERLAPS and the clocks.

#include "embedded/time_places.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/times/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::Timestamp;
using duckdb::timestamp_t;
using duckdb::Value;

constexpr const char* kBin = "pg_bin";
constexpr const char* kOverlaps = "pg_overlaps";

// (width, time, origin). A day has 24 hours in every zone.
timestamp_t StartOfBin(Row row) {
  const auto span = row.Get<duckdb::interval_t>(0);
  const auto time = row.Get<timestamp_t>(1);
  const auto origin = row.Get<timestamp_t>(2);
  if (!Timestamp::IsFinite(time)) return time;
  const int64_t width = span.months == 0 ? duckdb::Interval::GetMicro(span) : 0;
  if (width <= 0) throw Error(sqlstate::kInvalidParameter, "date_bin needs a width above zero, without months");
  int64_t distance = 0;
  timestamp_t start;
  if (!Timestamp::IsFinite(origin) || __builtin_sub_overflow(time.value, origin.value, &distance) ||
      __builtin_sub_overflow(time.value, distance % width + (distance % width < 0 ? width : 0), &start.value) ||
      start <= timestamp_t::ninfinity()) {
    throw Error(sqlstate::kDatetimeOverflow, "the origin of date_bin is too far from the time");
  }
  return start;
}

Bound ResolveBin(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 3) return nullptr;
  GiveCommonTimeType(connection, std::span(arguments).last(2));
  return BindCall(connection, kBin, std::move(arguments));
}

// DuckDB's cast would round a half up, also before 2000.
void RoundBeforeCast(ClientContext& connection, Bound& operand, const LogicalType& target, bool tries) {
  const bool is_seconds = target.id() == duckdb::LogicalTypeId::TIMESTAMP_SEC;
  if (tries || (!is_seconds && target.id() != duckdb::LogicalTypeId::TIMESTAMP_MS)) return;
  const LogicalType source = operand->return_type;
  const auto text = IsText(source) ? ValueOf(connection, *operand) : std::nullopt;
  const bool may_round = source == LogicalType::TIMESTAMP || source == LogicalType::TIMESTAMP_TZ ||
                         (is_seconds && source == LogicalType::TIMESTAMP_MS) ||
                         (IsText(source) && (!text || text->ToString().contains('.')));
  if (!may_round) return;
  operand = BindCall(connection, embedded::kRoundTimeFunction,
                     BindCast(connection, std::move(operand), LogicalType::TIMESTAMP),
                     BindConstant(Value::BIGINT(is_seconds ? 0 : 3)));
}

// A period holds its start but not its end. Where one of them is NULL, the other is its start.
struct Period {
  Period(Row row, size_t first) {
    for (const size_t i : {first, first + 1}) {
      if (!row.IsNull(i)) (start ? end : start) = row.Number(i);
    }
    if (end && end < start) start.swap(end);
  }

  std::optional<int64_t> start;
  std::optional<int64_t> end;
};

Value Overlaps(Row row) {
  Period earlier(row, 0);
  Period later(row, 2);
  if (later.start < earlier.start) std::swap(earlier, later);
  if (earlier.start < later.start && later.start < earlier.end) return Value::BOOLEAN(true);
  return earlier.end && later.end ? Value::BOOLEAN(earlier.start == later.start) : Value();
}

Bound ResolveOverlaps(ClientContext& connection, Arguments& ends) {
  if (ends.size() != 4) return nullptr;
  for (const size_t i : {1, 3}) {
    if (ends[i]->return_type != LogicalType::INTERVAL) continue;
    ends[i] = BindCall(connection, "+", ends[i - 1]->Copy(), std::move(ends[i]));
  }
  const auto has_no_date = [](const Bound& end) {
    return end->return_type == LogicalType::TIME || end->return_type == LogicalType::TIME_TZ;
  };
  if (std::ranges::none_of(ends, has_no_date)) GiveCommonTimeType(connection, ends);
  return BindCall(connection, kOverlaps, std::move(ends));
}

duckdb::ScalarFunction ClockFunction() {
  duckdb::ScalarFunction clock(
      "clock_timestamp", {}, LogicalType::TIMESTAMP_TZ,
      [](duckdb::DataChunk&, duckdb::ExpressionState&, duckdb::Vector& result) {
        result.Reference(Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(Timestamp::GetCurrentTimestamp())));
      });
  clock.stability = duckdb::FunctionStability::VOLATILE;
  return clock;
}

}  // namespace

void AddPeriods(Rules& rules) {
  rules.Add("date_bin", ResolveBin);
  for (const LogicalType type : {LogicalType::TIMESTAMP, LogicalType::TIMESTAMP_TZ}) {
    rules.Add(ByRow(kBin, {LogicalType::INTERVAL, type, type}, type, &StartOfBin));
  }
  for (const LogicalType type : {LogicalType::TIMESTAMP, LogicalType::TIMESTAMP_TZ, LogicalType::TIME}) {
    const auto round = [type](Row row) -> std::optional<int64_t> {
      if (row.IsNull(0) || row.IsNull(1)) return std::nullopt;
      return embedded::RoundTime(row.Number(0), type, row.Number(1));
    };
    // The binder would else replace the call on a NULL, which still gives a new table's column its precision.
    rules.Add(ByRow(embedded::kRoundTimeFunction, {type, LogicalType::BIGINT}, type, round,
                    duckdb::FunctionNullHandling::SPECIAL_HANDLING));
  }
  rules.OnCast(RoundBeforeCast);
  rules.Add("overlaps", ResolveOverlaps);
  for (const LogicalType type : {LogicalType::TIME, LogicalType::TIMESTAMP, LogicalType::TIMESTAMP_TZ}) {
    rules.Add(ByRow(kOverlaps, {type, type, type, type}, LogicalType::BOOLEAN, &Overlaps,
                    duckdb::FunctionNullHandling::SPECIAL_HANDLING));
  }
  rules.Add(ClockFunction());
  rules.AddMacros(R"sql(
    CREATE MACRO "pg:current_timestamp"(places) AS pg_round_time(get_current_timestamp(), places);
    CREATE MACRO "pg:localtimestamp"(places) AS pg_round_time(current_localtimestamp(), places);
    CREATE MACRO "pg:localtime"(places) AS pg_round_time(current_localtime(), places))sql");
}

}  // namespace varve::sql::dialect

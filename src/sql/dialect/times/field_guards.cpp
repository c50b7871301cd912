// DuckDB gives NULL for a field of an infinite time, and has a year 0 where PostgreSQL goes from 1 to -1. The calls
// that mend this leave the plan again where statistics rule both out, so that they cost ordinary columns nothing.

#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/storage/statistics/numeric_stats.hpp>

#include "sql/dialect/by_row.h"
#include "sql/dialect/kernel_names.h"
#include "sql/dialect/times/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;
using duckdb::NumericStats;
using Statistics = duckdb::unique_ptr<duckdb::BaseStatistics>;

constexpr const char* kField = "pg_field";
constexpr const char* kYear = "pg_year";
constexpr int64_t kDayInYear2 = -718'700;

template <typename Time, int64_t kUnitsInDay>
duckdb::ScalarFunction Guard(const LogicalType& type) {
  duckdb::ScalarFunction guard = ByRow(kRequireFields, {type}, LogicalType::BOOLEAN, [](Row row) {
    if (duckdb::Value::IsFinite(row.Get<Time>(0))) return true;
    throw Error(sqlstate::kDatetimeOverflow, "an infinite date or time has no such field; test it with isfinite");
  });
  guard.statistics = [](duckdb::ClientContext&, duckdb::FunctionStatisticsInput& call) {
    const duckdb::BaseStatistics& times = call.child_stats[0];
    if (NumericStats::HasMinMax(times) && NumericStats::GetMin<Time>(times) >= Time(kDayInYear2 * kUnitsInDay) &&
        duckdb::Value::IsFinite(NumericStats::GetMax<Time>(times))) {
      *call.expr_ptr = BindConstant(duckdb::Value::BOOLEAN(true));
    }
    return Statistics();
  };
  return guard;
}

// name(field, guard)
template <typename Number>
duckdb::ScalarFunction Guarded(const char* name, const LogicalType& type, bool skips_zero) {
  duckdb::ScalarFunction guarded = ByRow(name, {type, LogicalType::BOOLEAN}, type, [=](Row row) -> Number {
    return row.Get<Number>(0) - (skips_zero && row.Get<Number>(0) <= 0);
  });
  // Otherwise a constant's NULL field would be the answer before the guard has run.
  guarded.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  guarded.statistics = [](duckdb::ClientContext&, duckdb::FunctionStatisticsInput& call) {
    if (call.expr.children[1]->GetExpressionClass() != duckdb::ExpressionClass::BOUND_CONSTANT) return Statistics();
    *call.expr_ptr = std::move(call.expr.children[0]);
    return call.child_stats[0].ToUnique();
  };
  return guarded;
}

// make_timestamptz already has no year 0.
Bound ResolveMaking(duckdb::ClientContext& connection, Arguments& fields) {
  if (fields.size() < 3) return nullptr;
  fields[0] = BindCall(connection, "pg_year_from_zero", std::move(fields[0]));
  return nullptr;
}

}  // namespace

Bound GuardField(duckdb::ClientContext& connection, duckdb::DatePartSpecifier field, const duckdb::Expression& time,
                 Bound value) {
  using enum duckdb::DatePartSpecifier;
  using Id = duckdb::LogicalTypeId;
  constexpr std::array kAlwaysFinite{Id::INTERVAL, Id::TIME, Id::TIME_NS, Id::TIME_TZ, Id::SQLNULL, Id::UNKNOWN};
  if (!std::ranges::contains(std::array{YEAR, ISOYEAR, DECADE, CENTURY, MILLENNIUM, EPOCH, JULIAN_DAY}, field) ||
      std::ranges::contains(kAlwaysFinite, time.return_type.id()) || time.IsVolatile()) {
    return value;
  }
  const bool has_own_guard = time.return_type == LogicalType::DATE || time.return_type == LogicalType::TIMESTAMP_TZ;
  Bound guarded = has_own_guard ? time.Copy() : BindCast(connection, time.Copy(), LogicalType::TIMESTAMP);
  return BindCall(connection, field == YEAR || field == ISOYEAR ? kYear : kField, std::move(value),
                  BindCall(connection, kRequireFields, std::move(guarded)));
}

void AddFieldGuards(Rules& rules) {
  const LogicalType whole = LogicalType::BIGINT;
  rules.Add(Guard<duckdb::date_t, 1>(LogicalType::DATE));
  for (const LogicalType type : {LogicalType::TIMESTAMP, LogicalType::TIMESTAMP_TZ}) {
    rules.Add(Guard<duckdb::timestamp_t, duckdb::Interval::MICROS_PER_DAY>(type));
  }
  rules.Add(Guarded<int64_t>(kYear, whole, true));
  rules.Add(Guarded<int64_t>(kField, whole, false));
  rules.Add(Guarded<double>(kField, LogicalType::DOUBLE, false));

  rules.Add(ByRow("pg_year_from_zero", {whole}, whole, [](Row row) { return row.Number(0) + (row.Number(0) < 0); }));
  for (const char* name : {"make_date", "make_timestamp"}) rules.Add(Replacing(name), ResolveMaking);
}

}  // namespace varve::sql::dialect

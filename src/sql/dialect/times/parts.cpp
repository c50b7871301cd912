#include "sql/dialect/times/parts.h"

#include <duckdb/main/client_context.hpp>

#include <algorithm>

#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {

using duckdb::LogicalType;

void AddTimes(Rules& rules) {
  AddFieldGuards(rules);
  AddIntervals(rules);
  AddPeriods(rules);
  AddTimeReading(rules);
  AddTimeWriting(rules);
  AddZones(rules);
}

bool IsLocalTimestamp(const LogicalType& type) {
  using enum duckdb::LogicalTypeId;
  return std::ranges::contains(std::array{TIMESTAMP, TIMESTAMP_SEC, TIMESTAMP_MS, TIMESTAMP_NS}, type.id());
}

void GiveCommonTimeType(duckdb::ClientContext& connection, std::span<Bound> times) {
  const auto has = [&](const LogicalType& type) {
    return std::ranges::contains(times, type, &duckdb::Expression::return_type);
  };
  const bool has_local = std::ranges::any_of(times, IsLocalTimestamp, &duckdb::Expression::return_type);
  const auto type = has_local && !has(LogicalType::TIMESTAMP_TZ) ? LogicalType::TIMESTAMP : LogicalType::TIMESTAMP_TZ;
  for (Bound& time : times) time = BindCast(connection, std::move(time), type);
}

Bound SinceMidnight(duckdb::ClientContext& connection, Bound time) {
  return BindCall(connection, "to_microseconds", BindCall(connection, "epoch_us", std::move(time)));
}

bool IsInUtc(duckdb::ClientContext& connection) {
  const std::string zone = connection.GetClientProperties().time_zone;
  return zone == "UTC" || zone == "Etc/UTC";
}

}  // namespace varve::sql::dialect

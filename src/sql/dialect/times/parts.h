#pragma once

#include <duckdb/common/enums/date_part_specifier.hpp>

#include <array>
#include <span>

#include "sql/dialect/rules.h"

// Dates, times, intervals and zones.
namespace varve::sql::dialect {

// Each is in the file of its name.
void AddFieldGuards(Rules& rules);
void AddIntervals(Rules& rules);
void AddPeriods(Rules& rules);
void AddTimeReading(Rules& rules);
void AddTimeWriting(Rules& rules);
void AddZones(Rules& rules);

// Whether it is a timestamp without a zone, of any precision.
bool IsLocalTimestamp(const duckdb::LogicalType& type);

// Gives times that meet in one call PostgreSQL's common type. That has a zone, unless a timestamp without one is
// among them and none with one.
void GiveCommonTimeType(duckdb::ClientContext& connection, std::span<Bound> times);

// `value` is DuckDB's for that field of `time`. Gives PostgreSQL's, or fails where that would be infinite.
Bound GuardField(duckdb::ClientContext& connection, duckdb::DatePartSpecifier field, const duckdb::Expression& time,
                 Bound value);

// A time of day as an interval.
Bound SinceMidnight(duckdb::ClientContext& connection, Bound time);

constexpr auto kPowersOfTen = std::to_array<int64_t>({1, 10, 100, 1'000, 10'000, 100'000, 1'000'000});

bool IsInUtc(duckdb::ClientContext& connection);

// Both round as PostgreSQL does.
constexpr const char* kDivideInterval = "pg_divide_interval";
duckdb::AggregateFunction IntervalAverage();

}  // namespace varve::sql::dialect

#pragma once

#include <duckdb/common/types/value.hpp>
#include <duckdb/function/function_set.hpp>

#include <cstdint>

#include "catalog/write.pb.h"

// DuckDB has no type for time(p), timestamptz(p) and most timestamp(p). Such a column has the plain type, and no way of
// writing gives it a value with more than p places.
namespace varve::embedded {

// What the plain types hold.
inline constexpr int kAllTimePlaces = 6;

inline int TimePlacesOf(const catalog::pb::Column& column) {
  return column.has_time_places() ? static_cast<int>(column.time_places()) : kAllTimePlaces;
}
void SetTimePlaces(catalog::pb::Column& column, int places);

// Of a TIME, a TIMESTAMP or a TIMESTAMPTZ. As in PostgreSQL, a half goes away from midnight or from the year 2000.
int64_t RoundTime(int64_t micros, const duckdb::LogicalType& type, int64_t places);
duckdb::Value RoundTime(const duckdb::Value& time, int places);

// pg_round_time(time, places) is RoundTime. The parser calls it for a cast such as timestamptz(0).
inline constexpr const char* kRoundTimeFunction = "pg_round_time";

// varve_unrounded_time(time, places) is that time, and throws 22P02 if it has more places.
inline constexpr const char* kUnroundedTimeFunction = "varve_unrounded_time";
duckdb::ScalarFunctionSet UnroundedTimeFunction();

}  // namespace varve::embedded

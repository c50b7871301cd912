#pragma once

#include <duckdb/common/types.hpp>

#include <cstdint>
#include <span>
#include <string>

// SQL, in DuckDB's dialect and UTC, that turns a column's values into 64-bit integers and tests them against such.
namespace varve::sql {

inline constexpr int64_t kMicrosOfDay = 86'400'000'000;
// This stands for a value that has no integer: NULL, or an infinite date or time.
inline constexpr int64_t kNoInteger = INT64_MIN;

bool IsIntegerOrDate(const duckdb::LogicalType& type);
// Whether it is a timestamp of microseconds, with or without a zone.
bool IsTimestamp(const duckdb::LogicalType& type);
// Whether IntegerText can take the type.
inline bool HasIntegers(const duckdb::LogicalType& type) { return IsIntegerOrDate(type) || IsTimestamp(type); }

// Gives the integer itself, a date's days or a timestamp's microseconds since 1970, or else kNoInteger.
std::string IntegerText(const std::string& value, const duckdb::LogicalType& type);
// Gives IntegerText for an integer or date, and a selector for any other type. Equal values have equal codes, but so
// may others.
std::string CodeText(const std::string& value, const duckdb::LogicalType& type);
// Gives what tells the values of one code apart: a digest, or 0 if the code is the value itself.
std::string MemberDigestText(const std::string& value, const duckdb::LogicalType& type);
// Gives the value that has this integer.
std::string LiteralText(int64_t integer, const duckdb::LogicalType& type);
// Tests whether the value has one of these codes, which ascend and do not include kNoInteger.
std::string AmongText(const std::string& value, const duckdb::LogicalType& type, std::span<const int64_t> codes);

// Returns the first microsecond of the stretch of that length which has `micros`.
constexpr int64_t StartOfGrain(int64_t micros, int64_t length) {
  return micros - (((micros % length) + length) % length);
}
// Whether a time is far enough from the ends of its type that whole days around it can be named.
constexpr bool IsOrdinaryTime(int64_t micros) { return micros > -(int64_t{1} << 62) && micros < int64_t{1} << 62; }

}  // namespace varve::sql

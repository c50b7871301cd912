#pragma once

#include <duckdb/common/types.hpp>

#include <string_view>

namespace varve::load {

inline constexpr std::string_view kDateAdvice =
    "write dates as YYYY-MM-DD, or state their format, such as %d/%m/%Y, with --date-format and --timestamp-format "
    "(DATEFORMAT and TIMESTAMPFORMAT in COPY)";

// DuckDB's casts from text round numbers, drop times and zones, and read 01/02/24 as a day of the year 1. For a text
// that it did cast to `type`, this says what went wrong that way; it is empty if nothing did. JSON is not cast, so this
// judges it.
using TextLoss = std::string_view (*)(std::string_view text, const duckdb::LogicalType& type);

// Whether the double that is nearest to a number without a sign shows its digits again.
bool SurvivesAsDouble(std::string_view text);

// The offset or the name of a zone that follows a date or a time, if any.
std::string_view ZoneOf(std::string_view text);

// Null if casts from text to `type` lose nothing.
TextLoss TextLossFor(const duckdb::LogicalType& type);

}  // namespace varve::load

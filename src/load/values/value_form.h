#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace varve::load {

// What the values in one leaf of a Parquet column mean, beyond the type in which DuckDB's reader gives them.
struct LeafForm {
  enum class Kind {
    kPlain,
    kBytes,
    kDate,
    kMicros,
    kNanos,
    kInt96,
    kTimeInUtc,
    kTimeNanos,
    kDuration,
    kWideDecimal,
    kInt128,
    kUint128,
    kMonths,
    kPeriodOfMonths,
    kPeriodOfSeconds
  };
  // A timestamp is an instant if its type says so, or if that is implied by who wrote it. Parquet's older annotation
  // should mean one too, but some programs used it for local times, so it counts only for a column with a zone.
  enum class Zone { kNone, kStated, kImplied, kLikely };

  Kind kind = Kind::kPlain;
  Zone zone = Zone::kNone;
  bool is_julian = false;  // Before 15 October 1582.
  uint32_t scale = 0;      // The places of a decimal, or of a duration in seconds. Or the length of a period.
  int32_t origin = 0;      // Where period 0 starts, in months or seconds from 1970.

  bool operator==(const LeafForm&) const = default;
};

// How one column of a file writes its values.
struct ValueForm {
  std::string date_format;  // Empty for ISO 8601.
  bool decimal_comma = false;
  std::vector<LeafForm> leaves;  // In the order of ForEachLeaf, or empty if all are plain.
  std::string writer_zone;       // In which Julian timestamps have their dates.
  bool has_old_lists = false;    // Of structs with one field, which releases up to 0.3.0 read as that field.
  std::string repeated_field;    // If not empty, a struct has two of this name, and DuckDB's reader has renamed one.

  bool operator==(const ValueForm&) const = default;
};

}  // namespace varve::load

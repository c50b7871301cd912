#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// The templates of to_char, to_date and to_timestamp, such as YYYY-MM-DD.
namespace varve::sql::dialect {

// Those of the date come first, then those of the time from coarse to fine, then those of the zone.
enum class TimeField : uint8_t {
  kEra,
  kCentury,
  kYear,
  kIsoYear,
  kQuarter,
  kMonth,
  kMonthName,
  kRomanMonth,
  kWeekOfYear,
  kWeekOfMonth,
  kIsoWeek,
  kJulianDay,
  kDayOfYear,
  kDayOfIsoYear,
  kWeekday,
  kIsoWeekday,
  kDayName,
  kDay,
  kMeridiem,
  kHourOfTwelve,
  kHour,
  kMinute,
  kSecond,
  kSecondOfDay,
  kFraction,
  kZoneName,
  kOffset,
  kOffsetHours,
  kOffsetMinutes,
};

struct TimePattern {
  std::string_view name;
  TimeField field;
  int digits = 0;  // 0 for anything but a plain number.
};

// A pattern as it was spelled, or else one character.
struct TemplatePiece {
  const TimePattern* pattern = nullptr;
  std::string text;
  bool is_trimmed = false;  // By FM.
  std::string ordinal;      // TH or th, if that follows it.
};

// Remembers the last template, since most calls have only one.
class TemplateSplitter {
 public:
  const std::vector<TemplatePiece>& Split(std::string_view text);

 private:
  std::string text_;
  std::vector<TemplatePiece> pieces_;
};

}  // namespace varve::sql::dialect

#include "sql/dialect/times/templates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <functional>

#include "base/error.h"

namespace varve::sql::dialect {
namespace {

using enum TimeField;

constexpr size_t kLongestTemplate = 1000;

// A name comes before those that it starts with.
// clang-format off
constexpr auto kPatterns = std::to_array<TimePattern>({
    {"A.D.", kEra}, {"B.C.", kEra}, {"AD", kEra}, {"BC", kEra}, {"CC", kCentury, 2},
    {"Y,YYY", kYear, 4}, {"YYYY", kYear, 4}, {"YYY", kYear, 3}, {"YY", kYear, 2}, {"Y", kYear, 1},
    {"IW", kIsoWeek, 2}, {"IDDD", kDayOfIsoYear, 3}, {"ID", kIsoWeekday, 1},
    {"IYYY", kIsoYear, 4}, {"IYY", kIsoYear, 3}, {"IY", kIsoYear, 2}, {"I", kIsoYear, 1},
    {"Q", kQuarter, 1}, {"MONTH", kMonthName}, {"MON", kMonthName}, {"MM", kMonth, 2}, {"RM", kRomanMonth},
    {"WW", kWeekOfYear, 2}, {"W", kWeekOfMonth, 1}, {"J", kJulianDay, 1},
    {"DAY", kDayName}, {"DY", kDayName}, {"DDD", kDayOfYear, 3}, {"DD", kDay, 2}, {"D", kWeekday, 1},
    {"A.M.", kMeridiem}, {"P.M.", kMeridiem}, {"AM", kMeridiem}, {"PM", kMeridiem},
    {"HH24", kHour, 2}, {"HH12", kHourOfTwelve, 2}, {"HH", kHourOfTwelve, 2}, {"MI", kMinute, 2},
    {"SSSSS", kSecondOfDay, 1}, {"SSSS", kSecondOfDay, 1}, {"SS", kSecond, 2},
    {"MS", kFraction, 3}, {"US", kFraction, 6}, {"FF1", kFraction, 1}, {"FF2", kFraction, 2}, {"FF3", kFraction, 3},
    {"FF4", kFraction, 4}, {"FF5", kFraction, 5}, {"FF6", kFraction, 6},
    {"TZH", kOffsetHours}, {"TZM", kOffsetMinutes}, {"TZ", kZoneName}, {"OF", kOffset},
});
// clang-format on

// PostgreSQL knows a pattern in upper and in lower case, and a name also with a capital.
bool StartsWith(std::string_view text, const TimePattern& pattern) {
  std::string lower = absl::AsciiStrToLower(pattern.name);
  if (text.starts_with(pattern.name) || text.starts_with(lower)) return true;
  lower[0] = pattern.name[0];
  return (pattern.field == kMonthName || pattern.field == kDayName) && text.starts_with(lower);
}

std::string Take(std::string_view& text, size_t bytes) {
  return std::string(std::exchange(text, text.substr(bytes)).substr(0, bytes));
}

// Empty if it is not there.
std::string TakeModifier(std::string_view& text, std::string_view name) {
  return Take(text, text.starts_with(name) || text.starts_with(absl::AsciiStrToLower(name)) ? name.size() : 0);
}

std::vector<TemplatePiece> SplitTemplate(std::string_view text) {
  if (text.size() > kLongestTemplate) {
    throw Error(sqlstate::kNotSupported, "a template can have at most {} bytes", kLongestTemplate);
  }
  std::vector<TemplatePiece> pieces;
  for (bool is_quoted = false; !text.empty();) {
    if (!is_quoted && !TakeModifier(text, "FX").empty()) {
      throw Error(sqlstate::kNotSupported, "the template pattern FX is not supported");
    }
    const bool is_trimmed = !is_quoted && !TakeModifier(text, "FM").empty();
    const bool is_translated = !is_quoted && !is_trimmed && !TakeModifier(text, "TM").empty();
    const auto* pattern = std::ranges::find_if(kPatterns, std::bind_front(StartsWith, text));
    if (absl::ConsumePrefix(&text, "\"")) {
      is_quoted = !is_quoted;
    } else if (!is_quoted && pattern != kPatterns.end()) {
      const bool is_name = pattern->field == kMonthName || pattern->field == kDayName;
      pieces.push_back({pattern, Take(text, pattern->name.size()), is_trimmed || (is_translated && is_name),
                        TakeModifier(text, "TH")});
      if (pieces.back().ordinal.empty()) TakeModifier(text, "SP");  // PostgreSQL ignores it.
    } else if (!text.empty()) {
      if (text.starts_with("\\\"") || (is_quoted && text.size() > 1 && text[0] == '\\')) text.remove_prefix(1);
      const auto* end = std::ranges::find_if(text.substr(1), [](char next) { return (next & 0xC0) != 0x80; });
      pieces.push_back({.text = Take(text, end - text.begin())});
    }
  }
  return pieces;
}

}  // namespace

const std::vector<TemplatePiece>& TemplateSplitter::Split(std::string_view text) {
  if (text != text_) {
    pieces_ = SplitTemplate(text);
    text_ = text;
  }
  return pieces_;
}

}  // namespace varve::sql::dialect

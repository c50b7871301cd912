// to_char of dates, times and intervals.

#include <duckdb/common/types/date.hpp>

#include <absl/strings/ascii.h>

#include "sql/dialect/by_row.h"
#include "sql/dialect/times/parts.h"
#include "sql/dialect/times/templates.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::Date;
using duckdb::Interval;
using duckdb::LogicalType;
using duckdb::Value;
using enum TimeField;

constexpr const char* kWriteTime = "pg_write_time";
constexpr const char* kWriteInterval = "pg_write_interval";
constexpr const char* kUnnamedZone = "?";
constexpr int kLongestName = 9;  // September, Wednesday.
constexpr int kWeek = Interval::DAYS_PER_WEEK;

// A local time, or an interval.
struct Moment {
  int64_t hour() const { return micros / Interval::MICROS_PER_HOUR; }

  std::optional<duckdb::date_t> date;  // Empty for an interval.
  int32_t year = 0;                    // In a date, 0 is 1 BC.
  int32_t month = 0;
  int32_t day = 0;
  int64_t micros = 0;
  int64_t offset_seconds = 0;
  std::string_view zone;
};

[[noreturn]] void Refuse(const TimePattern& pattern, std::string_view what) {
  throw Error(sqlstate::kNotSupported, "the template pattern {} is not supported for {}", pattern.name, what);
}

duckdb::date_t DateOf(const Moment& moment, const TimePattern& pattern) {
  if (!moment.date) Refuse(pattern, "an interval");
  return *moment.date;
}

int64_t NumberOf(const Moment& moment, const TimePattern& pattern) {
  const auto date = [&] { return DateOf(moment, pattern); };
  const auto in_era = [&](int64_t year) { return moment.date && year <= 0 ? 1 - year : year; };
  switch (pattern.field) {
    case kCentury:
      return (in_era(Date::ExtractYear(date())) + 99) / 100 * (moment.year > 0 ? 1 : -1);
    case kYear:
      return in_era(moment.year);
    case kIsoYear:
      return in_era(Date::ExtractISOYearNumber(date()));
    case kQuarter:
      return (Date::ExtractMonth(date()) + 2) / 3;
    case kMonth:
      return moment.month;
    case kWeekOfYear:
      return (Date::ExtractDayOfTheYear(date()) - 1) / kWeek + 1;
    case kWeekOfMonth:
      return (moment.day - 1L) / kWeek + 1;
    case kIsoWeek:
      return Date::ExtractISOWeekNumber(date());
    case kJulianDay:
      return Date::ExtractJulianDay(date());
    case kDayOfYear:
      return Date::ExtractDayOfTheYear(date());
    case kDayOfIsoYear:
      return (Date::ExtractISOWeekNumber(date()) - 1) * kWeek + Date::ExtractISODayOfTheWeek(date());
    case kWeekday:
      return Date::ExtractISODayOfTheWeek(date()) % kWeek + 1;
    case kIsoWeekday:
      return Date::ExtractISODayOfTheWeek(date());
    case kDay:
      return moment.day;
    case kHourOfTwelve:
      if (moment.hour() < 0) Refuse(pattern, "a negative interval");
      return (moment.hour() + 11) % 12 + 1;
    case kHour:
      return moment.hour();
    case kMinute:
      return moment.micros / Interval::MICROS_PER_MINUTE % Interval::MINS_PER_HOUR;
    case kSecond:
      return moment.micros / Interval::MICROS_PER_SEC % Interval::SECS_PER_MINUTE;
    case kSecondOfDay:
      return moment.micros / Interval::MICROS_PER_SEC;
    default:
      return moment.micros % Interval::MICROS_PER_SEC / kPowersOfTen[6 - pattern.digits];
  }
}

std::string OrdinalSuffix(std::string_view digits) {
  const bool is_teen = digits.size() > 1 && digits[digits.size() - 2] == '1';
  return is_teen || digits.back() > '3' ? "th" : std::array{"th", "st", "nd", "rd"}[digits.back() - '0'];
}

std::string WriteNumber(const Moment& moment, const TemplatePiece& piece) {
  const auto& [name, field, digits] = *piece.pattern;
  int64_t number = NumberOf(moment, *piece.pattern);
  if ((field == kYear || field == kIsoYear) && digits < 4) number %= kPowersOfTen[digits];
  const bool is_padded = !piece.is_trimmed || field == kFraction || name.contains(',');
  const bool has_room_for_sign = number < 0 && field != kDay && field != kFraction;
  std::string text = fmt::format("{:0{}}", number, is_padded ? digits + has_room_for_sign : 1);
  if (name.contains(',')) {
    if (number < 0) Refuse(*piece.pattern, "a negative interval");
    text.insert(text.size() - 3, ",");
  }
  if (piece.ordinal.empty()) return text;
  return text + (piece.ordinal == "TH" ? absl::AsciiStrToUpper(OrdinalSuffix(text)) : OrdinalSuffix(text));
}

std::string WriteWord(const Moment& moment, const TemplatePiece& piece) {
  const TimePattern& pattern = *piece.pattern;
  const bool has_points = pattern.name.contains('.');
  if (pattern.field == kMeridiem) {
    return fmt::format(fmt::runtime(has_points ? "{}.M." : "{}M"), moment.hour() % 24 < 12 ? 'A' : 'P');
  }
  const auto padded = [&](std::string_view word, int width) {
    return fmt::format("{:{}}", word, piece.is_trimmed ? 1 : width);
  };
  const auto named = [&](const duckdb::string_t& name) {
    const bool is_short = pattern.name == "MON" || pattern.name == "DY";
    return is_short ? name.GetString().substr(0, 3) : padded(name.GetString(), kLongestName);
  };
  const duckdb::date_t date = DateOf(moment, pattern);
  const auto [hours, minutes] = std::div(std::abs(moment.offset_seconds) / 60, int64_t{60});
  const char sign = moment.offset_seconds < 0 ? '-' : '+';
  constexpr std::array kRoman = {"I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"};
  switch (pattern.field) {
    case kEra:
      return moment.year > 0 ? (has_points ? "A.D." : "AD") : (has_points ? "B.C." : "BC");
    case kMonthName:
      return named(Date::MONTH_NAMES[moment.month - 1]);
    case kRomanMonth:
      return padded(kRoman[moment.month - 1], 4);
    case kDayName:
      return named(Date::DAY_NAMES[Date::ExtractISODayOfTheWeek(date) % kWeek]);
    case kOffset:
      return fmt::format(fmt::runtime(minutes == 0 ? "{}{:0{}}" : "{}{:0{}}:{:02}"), sign, hours,
                         piece.is_trimmed ? 1 : 2, minutes);
    case kOffsetHours:
      return fmt::format("{}{:02}", sign, hours);
    case kOffsetMinutes:
      return fmt::format("{:02}", minutes);
    default:
      if (moment.zone == kUnnamedZone) Refuse(pattern, "zones other than UTC; use OF");
      return std::string(moment.zone);
  }
}

std::string Write(const Moment& moment, const std::vector<TemplatePiece>& pieces) {
  std::string text;
  for (const TemplatePiece& piece : pieces) {
    if (piece.pattern == nullptr) {
      text += piece.text;
    } else if (piece.pattern->digits > 0) {
      text += WriteNumber(moment, piece);
    } else {
      std::string word = WriteWord(moment, piece);
      if (std::ranges::none_of(piece.text, absl::ascii_isupper)) absl::AsciiStrToLower(&word);
      if (std::ranges::none_of(piece.text, absl::ascii_islower)) absl::AsciiStrToUpper(&word);
      text += word;
    }
  }
  return text;
}

// (local time, template, seconds east of UTC, the zone's name)
std::optional<std::string> WriteTime(TemplateSplitter& splitter, Row row) {
  const auto time = row.Get<duckdb::timestamp_t>(0);
  if (!duckdb::Timestamp::IsFinite(time) || row.Text(1).empty()) return std::nullopt;
  const duckdb::date_t date = duckdb::Timestamp::GetDate(time);
  Moment moment{.date = date,
                .micros = duckdb::Timestamp::GetTime(time).micros,
                .offset_seconds = row.Number(2),
                .zone = row.Text(3)};
  Date::Convert(date, moment.year, moment.month, moment.day);
  return Write(moment, splitter.Split(row.Text(1)));
}

std::optional<std::string> WriteInterval(TemplateSplitter& splitter, Row row) {
  if (row.Text(1).empty()) return std::nullopt;
  const auto span = row.Get<duckdb::interval_t>(0);
  const auto [years, months] = std::div(span.months, Interval::MONTHS_PER_YEAR);
  return Write({.year = years, .month = months, .day = span.days, .micros = span.micros}, splitter.Split(row.Text(1)));
}

TimeField LastFieldOf(ClientContext& connection, const duckdb::Expression& written) {
  const std::optional<Value> text = ValueOf(connection, written);
  if (!text) return kOffsetMinutes;
  TimeField last = kEra;
  for (TemplateSplitter splitter; const TemplatePiece& piece : splitter.Split(text->ToString())) {
    if (piece.pattern) last = std::max(last, piece.pattern->field);
  }
  return last;
}

Bound ResolveToChar(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  Bound& time = arguments[0];
  const auto cast = [&](const LogicalType& type) { time = BindCast(connection, std::move(time), type); };
  using enum duckdb::LogicalTypeId;
  const duckdb::LogicalTypeId type = time->return_type.id();
  if (type == SQLNULL) return BindConstant(duckdb::Value(LogicalType::VARCHAR));
  if (type == TIME) time = SinceMidnight(connection, std::move(time));
  if (type == TIME || type == INTERVAL) return BindCall(connection, kWriteInterval, std::move(arguments));
  if (!std::ranges::contains(std::array{DATE, TIMESTAMP, TIMESTAMP_TZ, TIMESTAMP_MS, TIMESTAMP_SEC, TIMESTAMP_NS},
                             type)) {
    throw Error(sqlstate::kNotSupported, "to_char of {} is not supported", time->return_type.ToString());
  }
  const TimeField last = LastFieldOf(connection, *arguments[1]);
  const bool shows_zone = last >= kZoneName && (type == DATE || type == TIMESTAMP_TZ);
  if (shows_zone) cast(TIMESTAMP_TZ);
  Bound offset = shows_zone ? BindCall(connection, "timezone", time->Copy()) : BindConstant(0);
  // Kernels see from these steps that they need to write each day or minute only once.
  if (last <= kDay) cast(DATE);
  // The time becomes local first, since the start of an instant's hour may lie before a change of the clocks.
  cast(TIMESTAMP);
  if (last > kDay && last <= kMinute)
    time = BindCall(connection, "date_trunc", BindConstant(last == kMinute ? "minute" : "hour"), std::move(time));
  const char* zone = IsInUtc(connection) ? "UTC" : kUnnamedZone;
  return BindCall(connection, kWriteTime, std::move(time), std::move(arguments[1]), std::move(offset),
                  BindConstant(shows_zone ? zone : ""));
}

}  // namespace

void AddTimeWriting(Rules& rules) {
  const LogicalType text = LogicalType::VARCHAR;
  rules.Add("to_char", ResolveToChar);
  rules.Add(ByRow(kWriteTime, {LogicalType::TIMESTAMP, text, LogicalType::BIGINT, text}, text,
                  [splitter = TemplateSplitter()](Row row) mutable { return WriteTime(splitter, row); }));
  rules.Add(ByRow(kWriteInterval, {LogicalType::INTERVAL, text}, text,
                  [splitter = TemplateSplitter()](Row row) mutable { return WriteInterval(splitter, row); }));
}

}  // namespace varve::sql::dialect

// to_date and to_timestamp, which read text by a template, and the cast of text such as 20240307.

#include <duckdb/common/types/date.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "pgtypes/datetime.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/times/parts.h"
#include "sql/dialect/times/templates.h"

namespace varve::sql::dialect {
namespace {

using duckdb::Date;
using duckdb::date_t;
using duckdb::LogicalType;
using enum TimeField;

constexpr const char* kReadTime = "pg_read_time";
constexpr const char* kWithHyphens = "pg_date_with_hyphens";
constexpr const char* kBadFormat = "22007";
constexpr size_t kMostDigits = 7;
constexpr int kWeek = duckdb::Interval::DAYS_PER_WEEK;

bool IsSeparator(char c) { return absl::ascii_isspace(c) || absl::ascii_ispunct(c); }

// As leniently as PostgreSQL: either the text or the template may end first, any separator stands for any other, and
// spaces around a field do not count.
class Reading {
 public:
  Reading(std::string_view text, const std::vector<TemplatePiece>& pieces) : text_(text), rest_(text) {
    for (auto piece = pieces.begin(); piece != pieces.end() && !rest_.empty(); ++piece) {
      if (piece->pattern || piece == pieces.begin()) SkipSpaces();
      if (piece->pattern == nullptr) {
        Skip(piece->text.front());
        continue;
      }
      const auto next = std::next(piece);
      const bool meets_digits =
          next != pieces.end() && (next->pattern ? next->pattern->digits > 0 || next->pattern->field == kOffsetMinutes
                                                 : absl::ascii_isdigit(next->text.front()));
      Read(*piece->pattern, meets_digits && !piece->is_trimmed && piece->ordinal.empty());
      for (size_t i = 0; i < piece->ordinal.size(); ++i) SkipCharacter();
      surplus_ = 0;
      SkipSpaces();
    }
  }

  date_t Day() const {
    const bool is_iso = Has(kIsoYear) || Has(kIsoWeek) || Has(kIsoWeekday);
    if (is_iso && (Has(kYear) || Has(kMonth) || Has(kDay) || Has(kDayOfYear))) Fail();
    int year = Get(is_iso ? kIsoYear : kYear);
    if (Get(kEra) == 1 && year != 0) year = 1 - year;
    const int month = std::max(Get(kMonth), 1);
    const int day = std::max(Get(kDay), 1);
    RequireInRange(Date::IsValid(year, month, day) && Date::IsValid(year + 2, 1, 1));
    if (Get(kIsoWeek) > 0) {
      RequireInRange(Get(kIsoWeek) <= 53 && Get(kIsoWeekday) <= kWeek);
      const date_t in_first_week = Date::FromDate(year, 1, 4);
      const int weekday = Has(kDayName) ? (Get(kDayName) + kWeek - 1) % kWeek + 1 : std::max(Get(kIsoWeekday), 1);
      return in_first_week + ((Get(kIsoWeek) - 1) * kWeek + weekday - Date::ExtractISODayOfTheWeek(in_first_week));
    }
    if (Get(kDayOfYear) == 0) return Date::FromDate(year, month, day);
    if (Has(kMonth) || Has(kDay)) Fail();
    RequireInRange(Get(kDayOfYear) <= Date::ExtractDayOfTheYear(Date::FromDate(year, 12, 31)));
    return Date::FromDate(year, 1, 1) + (Get(kDayOfYear) - 1);
  }

  // For a cast, which knows the session's zone.
  std::string Instant() const {
    int hour = Get(kHour);
    if (Has(kHourOfTwelve) || Has(kMeridiem)) {
      RequireInRange(hour >= 1 && hour <= 12);
      hour = hour % 12 + Get(kMeridiem) * 12;
    }
    RequireInRange(hour < 24 && Get(kMinute) < 60 && Get(kSecond) < 60);
    std::string local = fmt::format("{} {:02}:{:02}:{:02}.{:06}", Date::ToString(Day()), hour, Get(kMinute),
                                    Get(kSecond), Get(kFraction));
    if (!Has(kOffsetHours) && !Has(kOffsetMinutes)) return local;
    return fmt::format("{}{}{:02}:{:02}", local, is_west_ ? '-' : '+', Get(kOffsetHours), Get(kOffsetMinutes));
  }

 private:
  [[noreturn]] void Fail() const { throw Error(kBadFormat, "\"{:.100}\" does not fit the template", text_); }
  void RequireInRange(bool is_in_range) const {
    if (!is_in_range) throw Error(sqlstate::kDatetimeOverflow, "\"{:.100}\" has a field that is out of range", text_);
  }

  bool Has(TimeField field) const { return fields_[std::to_underlying(field)].has_value(); }
  int Get(TimeField field) const { return fields_[std::to_underlying(field)].value_or(0); }
  void Set(TimeField field, int value) {
    if (Get(field) != 0 && Get(field) != value) Fail();
    fields_[std::to_underlying(field)] = value;
  }

  void SkipSpaces() {
    for (; !rest_.empty() && absl::ascii_isspace(rest_.front()); ++surplus_) rest_.remove_prefix(1);
  }

  void SkipCharacter() {
    if (!rest_.empty()) rest_.remove_prefix(1);
    while (!rest_.empty() && (rest_.front() & 0xC0) == 0x80) rest_.remove_prefix(1);
  }

  void Skip(char of_template) {
    if (IsSeparator(of_template) ? !rest_.empty() && IsSeparator(rest_.front()) : surplus_ <= 0) {
      SkipCharacter();
    } else {
      --surplus_;
    }
  }

  // All that are there, unless `count` is given.
  std::string_view TakeDigits(std::optional<size_t> count) {
    const size_t available = std::ranges::find_if_not(rest_, absl::ascii_isdigit) - rest_.begin();
    const size_t taken = count.value_or(available);
    if (taken == 0 || taken > std::min(available, kMostDigits)) Fail();
    return std::exchange(rest_, rest_.substr(taken)).substr(0, taken);
  }

  int Number(std::string_view digits) const {
    int number = 0;
    if (!absl::SimpleAtoi(digits, &number)) Fail();
    return number;
  }

  // Gives its place among the words.
  int TakeWord(std::span<const duckdb::string_t> words) {
    for (const auto [place, word] : std::views::enumerate(words)) {
      if (!absl::StartsWithIgnoreCase(rest_, word.GetString())) continue;
      rest_.remove_prefix(word.GetSize());
      return static_cast<int>(place);
    }
    Fail();
  }

  int TakeEither(const char* first, const char* second) {
    return TakeWord(std::array{duckdb::string_t(first), duckdb::string_t(second)});
  }

  void ReadOffset(bool has_minutes, bool is_fixed) {
    // A separator in the template may have taken the sign.
    const bool has_lost_sign = surplus_ > 0 && text_[text_.size() - rest_.size() - 1] == '-';
    is_west_ = !absl::ConsumePrefix(&rest_, "+") && (absl::ConsumePrefix(&rest_, "-") || has_lost_sign);
    Set(kOffsetHours, Number(TakeDigits(is_fixed ? std::optional(2) : std::nullopt)));
    if (has_minutes && absl::ConsumePrefix(&rest_, ":")) Set(kOffsetMinutes, Number(TakeDigits(2)));
  }

  // `is_fixed` tells that a number has just the pattern's digits.
  void Read(const TimePattern& pattern, bool is_fixed) {
    const TimeField field = pattern.field;
    const bool has_points = pattern.name.contains('.');
    const auto take_digits = [&] { return TakeDigits(is_fixed ? std::optional(pattern.digits) : std::nullopt); };
    switch (pattern.name.contains(',') ? kCentury : field) {
      case kEra:
        return Set(field, has_points ? TakeEither("A.D.", "B.C.") : TakeEither("AD", "BC"));
      case kMeridiem:
        return Set(field, has_points ? TakeEither("A.M.", "P.M.") : TakeEither("AM", "PM"));
      case kMonthName:
        return Set(kMonth, 1 + TakeWord(pattern.name == "MON" ? Date::MONTH_NAMES_ABBREVIATED : Date::MONTH_NAMES));
      case kDayName:
        return Set(field, TakeWord(pattern.name == "DY" ? Date::DAY_NAMES_ABBREVIATED : Date::DAY_NAMES));
      case kYear:
      case kIsoYear: {
        const std::string_view digits = take_digits();
        return Set(field, pattern.digits < 4 && digits.size() < 4 ? YearNear2020(Number(digits)) : Number(digits));
      }
      case kFraction: {
        const std::string_view digits = take_digits();
        if (std::cmp_greater(digits.size(), pattern.digits)) Fail();
        return Set(field, Number(fmt::format("{:0<6}", digits)));
      }
      case kOffset:
      case kOffsetHours:
        return ReadOffset(field == kOffset, is_fixed);
      case kHourOfTwelve:
        Set(field, 1);
        return Set(kHour, Number(take_digits()));
      case kCentury:
      case kRomanMonth:
      case kWeekOfYear:
      case kWeekOfMonth:
      case kWeekday:
      case kJulianDay:
      case kDayOfIsoYear:
      case kSecondOfDay:
      case kZoneName:
        throw Error(sqlstate::kNotSupported, "reading the template pattern {} is not supported", pattern.name);
      default:
        return Set(field, Number(take_digits()));
    }
  }

  static int YearNear2020(int last_digits) {
    if (last_digits < 100) return last_digits + (last_digits < 70 ? 2000 : 1900);
    return last_digits + (last_digits < 520 ? 2000 : 1000);
  }

  std::string_view text_;
  std::string_view rest_;
  int surplus_ = 0;  // Since the last field, the characters that were skipped less those of the template.
  std::array<std::optional<int>, std::to_underlying(kOffsetMinutes) + 1> fields_;
  bool is_west_ = false;
};

template <auto kResult>
duckdb::ScalarFunction ReadingFunction(const std::string& name, const LogicalType& type) {
  return ByRow(name, {LogicalType::VARCHAR, LogicalType::VARCHAR}, type,
               [splitter = TemplateSplitter()](Row row) mutable {
                 return std::invoke(kResult, Reading(row.Text(0), splitter.Split(row.Text(1))));
               });
}

std::string WithHyphens(Row row) { return pgtypes::WithHyphens(row.Text(0)); }

void CastDateKey(duckdb::ClientContext& connection, Bound& operand, const LogicalType& target, bool) {
  if (target != LogicalType::DATE || !IsText(operand->return_type)) return;
  const std::optional<duckdb::Value> known = ValueOf(connection, *operand);
  if (!known || known->ToString().size() == 8) operand = BindCall(connection, kWithHyphens, std::move(operand));
}

}  // namespace

void AddTimeReading(Rules& rules) {
  const LogicalType text = LogicalType::VARCHAR;
  rules.Add(ReadingFunction<&Reading::Day>("to_date", LogicalType::DATE));
  rules.Add(ReadingFunction<&Reading::Instant>(kReadTime, text));
  duckdb::ScalarFunction to_timestamp("to_timestamp", {text, text}, LogicalType::TIMESTAMP_TZ, nullptr);
  to_timestamp.bind_expression = [](duckdb::FunctionBindExpressionInput& call) {
    return BindCast(call.context, BindCall(call.context, kReadTime, std::move(call.children)),
                    LogicalType::TIMESTAMP_TZ);
  };
  rules.Add(to_timestamp);

  rules.Add(ByRow(kWithHyphens, {text}, text, &WithHyphens));
  rules.OnCast(CastDateKey);
}

}  // namespace varve::sql::dialect

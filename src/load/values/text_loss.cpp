#include "load/values/text_loss.h"

#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/common/types/date.hpp>
#include <duckdb/common/types/interval.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <functional>
#include <limits>
#include <optional>

namespace varve::load {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr std::string_view kSpaces = " \t\r\n\v\f";

bool IsDigit(char c) { return c >= '0' && c <= '9'; }
bool IsNonZeroDigit(char c) { return c >= '1' && c <= '9'; }
bool IsExponentMark(char c) { return c == 'e' || c == 'E'; }

std::string_view WithoutSign(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(kSpaces) + 1);
  return text.substr(std::min(text.size(), text.find_first_not_of(" \t\r\n\v\f+-")));
}

std::string_view LeadingDigits(std::string_view text) {
  return {text.begin(), std::ranges::find_if_not(text, IsDigit)};
}

// The decimal places that the number needs; 0 or less for a whole one.
int64_t PlacesNeeded(std::string_view text) {
  int64_t places = 0;
  int64_t trailing_zeros = 0;
  bool in_fraction = false;
  bool is_zero = true;
  size_t at = 0;
  for (; at < text.size() && !IsExponentMark(text[at]); ++at) {
    const char c = text[at];
    if (c == 'x' || c == 'X') return 0;
    in_fraction |= c == '.';
    if (!IsDigit(c)) continue;
    places += in_fraction ? 1 : 0;
    trailing_zeros = c == '0' ? trailing_zeros + 1 : 0;
    is_zero &= c == '0';
  }
  if (is_zero) return 0;
  int32_t exponent = 0;
  if (at < text.size()) {
    const std::string_view digits = WithoutSign(text.substr(at + 1));
    if (std::from_chars(digits.begin(), digits.end(), exponent).ptr != digits.end()) return INT32_MAX;
    if (text.substr(at + 1).starts_with('-')) exponent = -exponent;
  }
  return places - trailing_zeros - exponent;
}

std::string_view FixedPointLoss(std::string_view text, const LogicalType& type) {
  const int scale = type.id() == LogicalTypeId::DECIMAL ? duckdb::DecimalType::GetScale(type) : 0;
  return PlacesNeeded(text) > scale ? "it would be rounded" : "";
}

// Without zeros at either end.
std::string SignificantDigits(std::string_view number) {
  std::string digits(number.begin(), std::ranges::find_if(number, IsExponentMark));
  std::erase_if(digits, std::not_fn(IsDigit));
  digits.erase(digits.find_last_not_of('0') + 1);
  return digits.erase(0, digits.find_first_not_of('0'));
}

template <typename Float>
bool ShowsDigitsOf(Float number, std::string_view text) {
  const std::string digits = SignificantDigits(text);
  return digits.size() <= std::numeric_limits<Float>::digits10 || SignificantDigits(fmt::to_string(number)) == digits ||
         SignificantDigits(fmt::format("{:.{}e}", number, digits.size() - 1)) == digits;
}

// Whether it is written down to its units, as 1.25e2 is and 1.25e3 is not.
bool HasAllWholeDigits(std::string_view text) {
  std::string nines(text);
  std::replace(nines.begin(), std::ranges::find_if(nines, IsExponentMark), '0', '9');
  return PlacesNeeded(nines) >= 0;
}

// Fractions are rounded by the nature of the type. Whole numbers, which may be IDs, must not be.
template <typename Float>
std::string_view FloatLoss(std::string_view text, const LogicalType&) {
  const auto exponent = std::ranges::find_if(text, IsExponentMark);
  if (text.size() <= std::numeric_limits<Float>::digits10 && exponent == text.end()) return "";
  if (std::none_of(text.begin(), exponent, IsNonZeroDigit)) return "";
  const auto number = duckdb::Cast::Operation<duckdb::string_t, Float>(duckdb::string_t(text.data(), text.size()));
  if (std::isinf(number) || number == 0) return "it is out of range";
  if (std::abs(number) < static_cast<Float>(uint64_t{1} << std::numeric_limits<Float>::digits)) return "";
  const std::string_view digits = WithoutSign(text);
  // A point or an exponent may come from printing such a number, which pads its digits with zeros.
  const bool is_rounded = LeadingDigits(digits) == digits
                              ? !digits.ends_with(fmt::format("{:.0f}", std::abs(number)))
                              : PlacesNeeded(text) <= 0 && HasAllWholeDigits(text) && !ShowsDigitsOf(number, text);
  return is_rounded ? "it would be rounded" : "";
}

// The words, such as "infinity" and "epoch", are not ambiguous.
bool LacksFullYear(std::string_view text) {
  const size_t digits = LeadingDigits(WithoutSign(text)).size();
  return digits > 0 && digits < 4;
}

bool HasFinerFraction(std::string_view text, const LogicalType& type) {
  const size_t point = text.find('.');
  if (point == std::string_view::npos) return false;
  const LogicalTypeId id = type.id();
  const size_t places = id == LogicalTypeId::TIMESTAMP_NS || id == LogicalTypeId::TIME_NS ? 9
                        : id == LogicalTypeId::TIMESTAMP_MS                               ? 3
                        : id == LogicalTypeId::TIMESTAMP_SEC                              ? 0
                                                                                          : 6;
  const std::string_view fraction = LeadingDigits(text.substr(point + 1));
  return fraction.size() > places && std::ranges::any_of(fraction.substr(places), IsNonZeroDigit);
}

// `text` starts with a time, or with what follows one.
std::string_view ZoneAfterTime(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of("0123456789:. ")));
  if (absl::StartsWithIgnoreCase(text, "AM") || absl::StartsWithIgnoreCase(text, "PM")) {
    if (text.size() == 2 || !absl::ascii_isalpha(text[2])) text.remove_prefix(2);
  }
  text = absl::StripAsciiWhitespace(text);
  if (text == "BC" || text.ends_with(" BC")) text.remove_suffix(2);
  return absl::StripAsciiWhitespace(text);
}

// All of it, if it starts with no date.
std::string_view AfterDate(std::string_view text) {
  duckdb::idx_t end = 0;
  duckdb::date_t date;
  bool is_special = false;
  const auto result = duckdb::Date::TryConvertDate(text.data(), text.size(), end, date, is_special);
  return result == duckdb::DateCastResult::SUCCESS ? text.substr(std::min<size_t>(end, text.size())) : text;
}

bool HasOffsetFromUtc(std::string_view text) {
  const std::string_view zone = ZoneOf(text);
  const auto is_utc = [&](std::string_view name) { return absl::EqualsIgnoreCase(zone, name); };
  return zone.find_first_not_of("+-0:") != std::string_view::npos && !is_utc("Z") && !is_utc("UTC") && !is_utc("GMT");
}

constexpr std::string_view kFinerFraction = "part of its fraction of a second would be dropped";
constexpr std::string_view kDroppedOffset = "its offset from UTC would be dropped; use a type with a time zone";

std::string_view DateLoss(std::string_view text, const LogicalType&) {
  if (LacksFullYear(text)) return kDateAdvice;
  const bool only_midnight_follows = AfterDate(text).find_first_not_of(" TZ0:.+") == std::string_view::npos;
  return only_midnight_follows ? "" : "what follows the date would be dropped";
}

std::string_view TimestampLoss(std::string_view text, const LogicalType& type) {
  if (LacksFullYear(text)) return kDateAdvice;
  if (HasFinerFraction(text, type)) return kFinerFraction;
  return type.id() != LogicalTypeId::TIMESTAMP_TZ && HasOffsetFromUtc(text) ? kDroppedOffset : "";
}

std::string_view TimeLoss(std::string_view text, const LogicalType& type) {
  const std::string_view time = WithoutSign(text);
  if (!time.substr(LeadingDigits(time).size()).starts_with(':')) return "its date would be dropped";
  if (HasFinerFraction(text, type)) return kFinerFraction;
  return type.id() != LogicalTypeId::TIME_TZ && HasOffsetFromUtc(text) ? kDroppedOffset : "";
}

std::optional<int64_t> MicrosOf(const std::string& text) {
  duckdb::interval_t interval;
  std::string error;
  if (!duckdb::Interval::FromCString(text.data(), text.size(), interval, &error, false)) return std::nullopt;
  return duckdb::Interval::GetMicro(interval);
}

// Whether 0.FRACTION of the unit comes out as just so much of it.
bool KeepsFraction(std::string_view fraction, std::string_view unit) {
  uint64_t numerator = 0;
  uint64_t denominator = 1;
  if (fraction.size() >= std::numeric_limits<uint64_t>::digits10) return false;
  for (const char digit : fraction) {
    numerator = numerator * 10 + (digit - '0');
    denominator *= 10;
  }
  const auto whole = MicrosOf(fmt::format("1 {}", unit));
  const auto part = MicrosOf(fmt::format("0.{} {}", fraction, unit));
  return whole && part && __int128{*part} * denominator == __int128{*whole} * numerator;
}

std::string_view IntervalLoss(std::string_view text, const LogicalType& type) {
  for (size_t point = text.find('.'); point != std::string_view::npos; point = text.find('.', point + 1)) {
    const std::string_view digits = LeadingDigits(text.substr(point + 1));
    const std::string_view fraction = digits.substr(0, digits.find_last_not_of('0') + 1);
    const std::string_view rest = absl::StripLeadingAsciiWhitespace(text.substr(point + 1 + digits.size()));
    const std::string_view unit(rest.begin(), std::ranges::find_if_not(rest, absl::ascii_isalpha));
    if (unit.empty() || absl::EqualsIgnoreCase(unit, "ago")) {
      if (HasFinerFraction(text.substr(point), type)) return kFinerFraction;
    } else if (!fraction.empty() && !KeepsFraction(fraction, unit)) {
      return "part of a fraction would be dropped; write it in a smaller unit";
    }
  }
  return "";
}

std::string_view JsonLoss(std::string_view text, const LogicalType&) {
  return duckdb::StringUtil::ValidateJSON(text.data(), text.size()).empty() ? "" : "it is not valid JSON";
}

}  // namespace

bool SurvivesAsDouble(std::string_view text) {
  double number = 0;
  return std::from_chars(text.begin(), text.end(), number).ec == std::errc() && ShowsDigitsOf(number, text);
}

std::string_view ZoneOf(std::string_view text) {
  const std::string_view rest = AfterDate(text);
  if (rest.size() == text.size()) return ZoneAfterTime(text.substr(std::min(text.size(), text.find(':'))));
  return ZoneAfterTime(absl::StripPrefix(rest, "T"));
}

TextLoss TextLossFor(const LogicalType& type) {
  if (type.IsJSONType()) return JsonLoss;
  switch (type.id()) {
    case LogicalTypeId::DECIMAL:
      return FixedPointLoss;
    case LogicalTypeId::FLOAT:
      return FloatLoss<float>;
    case LogicalTypeId::DOUBLE:
      return FloatLoss<double>;
    case LogicalTypeId::DATE:
      return DateLoss;
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_SEC:
    case LogicalTypeId::TIMESTAMP_MS:
    case LogicalTypeId::TIMESTAMP_NS:
    case LogicalTypeId::TIMESTAMP_TZ:
      return TimestampLoss;
    case LogicalTypeId::TIME:
    case LogicalTypeId::TIME_NS:
    case LogicalTypeId::TIME_TZ:
      return TimeLoss;
    case LogicalTypeId::INTERVAL:
      return IntervalLoss;
    default:
      return type.IsIntegral() || type.id() == LogicalTypeId::BIGNUM ? FixedPointLoss : nullptr;
  }
}

}  // namespace varve::load

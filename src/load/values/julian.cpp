#include "load/values/julian.h"

#include <absl/time/civil_time.h>

#include "base/error.h"

namespace varve::load {
namespace {

constexpr int64_t kFirstGregorianDay = -141'427;
constexpr int64_t kJulianMarchOfYearZero = -719'470;
constexpr int64_t kDaysInFourYears = 1461;
constexpr int64_t kMicrosPerMilli = 1000;
constexpr int64_t kMicrosPerDay = 86'400'000'000;
constexpr int64_t kStartOf1900 = -25'567 * kMicrosPerDay;
// Rebasing an earlier time could overflow. It leaves infinity alone too.
constexpr int64_t kEarliestMicros = INT64_MIN / 100 * 99;

int64_t FloorDivide(int64_t value, int64_t by) { return value / by - (value % by < 0 ? 1 : 0); }

}  // namespace

int64_t JulianToGregorian(int64_t days) {
  if (days >= kFirstGregorianDay) return days;
  // In years that start in March, the leap day comes last, and the two calendars agree on all others.
  const int64_t since = days - kJulianMarchOfYearZero;
  const int64_t year = FloorDivide(4 * since + 3, kDaysInFourYears);
  return absl::CivilDay(year, 3, 1) - absl::CivilDay(1970) + since - FloorDivide(kDaysInFourYears * year, 4);
}

int64_t JulianInstants::ToGregorian(int64_t micros) {
  if (micros >= kStartOf1900 || micros < kEarliestMicros) return micros;
  if (!zone_) {
    const bool is_offset = name_.starts_with('+') || name_.starts_with('-');
    const std::string id = name_.empty() || name_ == "Z" ? "UTC" : is_offset ? "GMT" + name_ : name_;
    zone_.reset(icu::TimeZone::createTimeZone(icu::UnicodeString::fromUTF8(id)));
  }
  if (*zone_ == icu::TimeZone::getUnknown()) throw Error(sqlstate::kBadFile, "its time zone \"{}\" is unknown", name_);
  int64_t local = micros + zone_->getRawOffset() * kMicrosPerMilli;
  const int64_t day = FloorDivide(local, kMicrosPerDay);
  local += (JulianToGregorian(day) - day) * kMicrosPerDay;
  int32_t standard = 0;
  int32_t summer = 0;
  UErrorCode status = U_ZERO_ERROR;
  zone_->getOffset(static_cast<double>(FloorDivide(local, kMicrosPerMilli)), /*local=*/true, standard, summer, status);
  return local - (standard + summer) * kMicrosPerMilli;
}

}  // namespace varve::load

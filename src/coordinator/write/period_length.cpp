#include "coordinator/write/period_length.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ranges>

#include "catalog/state/ranged_files.h"
#include "load/periods.h"

namespace varve::coordinator {
namespace {

constexpr uint32_t kLongest = 64 * kDaysOfWeek;
// With fewer, a period has too few row groups for a key to skip. With more, a look-up by arrival has too many to read.
constexpr double kFewestRows = 2e6;
constexpr double kMostRows = 1e9;
constexpr double kMostPeriodsOfIntegers = 128;
constexpr size_t kFilesSeen = 20'000;
// These are for integers that spell dates.
constexpr uint32_t kValuesOfMonth = 100;
constexpr uint32_t kValuesOfYear = 10'000;

struct Weighted {
  double value = 0;
  double rows = 0;
};

// The value that is reached after so many rows, from the lowest on.
double ValueAfter(std::vector<Weighted>& values, double rows) {
  std::ranges::sort(values, {}, &Weighted::value);
  for (const Weighted& one : values) {
    rows -= one.rows;
    if (rows < 0) return one.value;
  }
  return values.back().value;
}

// Returns the day's number, if the integer spells one of these centuries.
std::optional<double> DaySpelledBy(double value) {
  if (value < 1900 * kValuesOfYear || value >= 2200 * kValuesOfYear) return std::nullopt;
  const auto digits = static_cast<uint32_t>(value);
  const std::chrono::year_month_day date(std::chrono::year(static_cast<int>(digits / kValuesOfYear)),
                                         std::chrono::month(digits % kValuesOfYear / kValuesOfMonth),
                                         std::chrono::day(digits % kValuesOfMonth));
  if (!date.ok()) return std::nullopt;
  return std::chrono::sys_days(date).time_since_epoch().count();
}

// Turns the files' bounds into days if all the last ones spell dates. A first one may also be a key for an unknown day,
// such as -1, which says nothing of its file.
bool ReadAsDates(std::vector<Weighted>& firsts, std::vector<Weighted>& lasts) {
  if (!std::ranges::all_of(lasts, [](const Weighted& last) { return DaySpelledBy(last.value).has_value(); }))
    return false;
  for (auto [first, last] : std::views::zip(firsts, lasts)) {
    last.value = DaySpelledBy(last.value).value();
    first.value = DaySpelledBy(first.value).value_or(last.value);
  }
  return true;
}

}  // namespace

uint32_t PeriodLength(const TimeSpread& spread, bool is_integer) {
  if (is_integer && !spread.spells_dates) {
    const double length = std::max(kFewestRows / spread.rows_per_day, spread.days / kMostPeriodsOfIntegers);
    return static_cast<uint32_t>(std::min<double>(std::ceil(length), UINT32_MAX));
  }
  if (kDaysOfWeek * spread.rows_per_day > kMostRows) return 1;
  uint32_t length = kDaysOfWeek;
  while (length < kLongest && length * spread.rows_per_day < kFewestRows) length *= 2;
  if (!spread.spells_dates || length < 4 * kDaysOfWeek) return length;
  return length < 32 * kDaysOfWeek ? length / (4 * kDaysOfWeek) * kValuesOfMonth : kValuesOfYear;
}

double CountPeriods(const TimeSpread& spread, uint32_t length) {
  const bool has_gaps = spread.spells_dates && length >= kValuesOfMonth;
  return std::max(1.0, spread.days / (has_gaps ? std::min(365.0, 30.4 * length / kValuesOfMonth) : length));
}

std::optional<TimeSpread> SpreadOf(const catalog::Table& table, const catalog::pb::Column& column) {
  std::vector<Weighted> firsts;
  std::vector<Weighted> lasts;
  std::vector<Weighted> lengths;
  double all_rows = 0;
  for (const catalog::RangedFile& file : catalog::NewestFiles(table, column.id(), kFilesSeen)) {
    if (!file.range) continue;
    const auto rows = static_cast<double>(file.live.file.row_count());
    firsts.emplace_back(load::DayOf(column, file.range->first), rows);
    lasts.emplace_back(load::DayOf(column, file.range->second), rows);
    all_rows += rows;
  }
  if (firsts.empty()) return std::nullopt;
  const bool spells_dates = load::IsInteger(column) && ReadAsDates(firsts, lasts);
  for (const auto [first, last] : std::views::zip(firsts, lasts))
    lengths.emplace_back(last.value - first.value, last.rows);
  // A few absurd dates must not count.
  const double middle_half = ValueAfter(lasts, all_rows * 3 / 4) - ValueAfter(firsts, all_rows / 4);
  const double days = 1 + std::min(ValueAfter(lasts, all_rows) - ValueAfter(firsts, 0), 2 * middle_half);
  return TimeSpread{all_rows / days, days, 2 * ValueAfter(lengths, all_rows / 2) < days, spells_dates};
}

}  // namespace varve::coordinator

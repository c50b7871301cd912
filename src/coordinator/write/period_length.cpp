#include "coordinator/write/period_length.h"

#include <algorithm>
#include <cmath>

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

}  // namespace

uint32_t PeriodLength(const TimeSpread& spread, bool is_integer) {
  if (is_integer) {
    const double length = std::max(kFewestRows / spread.rows_per_day, spread.days / kMostPeriodsOfIntegers);
    return static_cast<uint32_t>(std::min<double>(std::ceil(length), UINT32_MAX));
  }
  if (kDaysOfWeek * spread.rows_per_day > kMostRows) return 1;
  uint32_t length = kDaysOfWeek;
  while (length < kLongest && length * spread.rows_per_day < kFewestRows) length *= 2;
  return length;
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
    lengths.emplace_back(lasts.back().value - firsts.back().value, rows);
    all_rows += rows;
  }
  if (firsts.empty()) return std::nullopt;
  // A few absurd dates must not count.
  const double middle_half = ValueAfter(lasts, all_rows * 3 / 4) - ValueAfter(firsts, all_rows / 4);
  const double days = 1 + std::min(ValueAfter(lasts, all_rows) - ValueAfter(firsts, 0), 2 * middle_half);
  return TimeSpread{all_rows / days, days, 2 * ValueAfter(lengths, all_rows / 2) < days};
}

}  // namespace varve::coordinator

#include "coordinator/write/period_length.h"

#include <algorithm>
#include <cmath>

#include "catalog/state/ranged_files.h"
#include "load/periods.h"

namespace varve::coordinator {
namespace {

constexpr double kWeek = 7;
constexpr double kLongest = 64 * kWeek;
// With fewer, a period has too few row groups for a key to skip. With more, a look-up by arrival has too many to read.
constexpr double kFewestRows = 2e6;
constexpr double kMostRows = 1e9;
constexpr double kMostPeriodsOfIntegers = 128;
constexpr size_t kFilesSeen = 20'000;

}  // namespace

uint32_t PeriodLength(double rows_per_day, double days, bool is_integer) {
  if (is_integer) {
    const double length = std::max(kFewestRows / rows_per_day, days / kMostPeriodsOfIntegers);
    return static_cast<uint32_t>(std::min<double>(std::ceil(length), UINT32_MAX));
  }
  if (kWeek * rows_per_day > kMostRows) return 1;
  double length = kWeek;
  while (length < kLongest && length * rows_per_day < kFewestRows) length *= 2;
  return static_cast<uint32_t>(length);
}

std::optional<uint32_t> PeriodLength(const catalog::Table* table, const catalog::pb::Column& column) {
  const bool is_integer = load::IsInteger(column);
  std::vector<double> firsts;
  std::vector<double> lasts;
  double rows = 0;
  for (const auto& file :
       table != nullptr ? catalog::NewestFiles(*table, column.id(), kFilesSeen) : std::vector<catalog::RangedFile>()) {
    if (!file.range) continue;
    firsts.push_back(load::DayOf(column, file.range->first));
    lasts.push_back(load::DayOf(column, file.range->second));
    rows += static_cast<double>(file.live.file.row_count());
  }
  if (firsts.empty()) return is_integer ? std::nullopt : std::optional(static_cast<uint32_t>(kWeek));
  std::ranges::sort(firsts);
  std::ranges::sort(lasts, std::greater());
  // A few absurd dates must not count.
  const size_t quarter = firsts.size() / 4;
  const double days = 1 + std::min(lasts[0] - firsts[0], 2 * (lasts[quarter] - firsts[quarter]));
  return PeriodLength(rows / days, days, is_integer);
}

}  // namespace varve::coordinator

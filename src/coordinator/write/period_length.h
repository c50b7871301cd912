#pragma once

#include <optional>

#include "catalog/snapshot.h"

namespace varve::coordinator {

inline constexpr uint32_t kDaysOfWeek = 7;

// How a table's rows lie along a column that can have periods. Each value of an integer counts as a day, unless it
// spells dates.
struct TimeSpread {
  double rows_per_day = 0;
  double days = 1;
  bool follows_files = false;  // Most files have only a small part of the days.
  bool spells_dates = false;   // It is an integer such as 20260518, whose values have gaps between the months.
};

// From the files' statistics. Empty if the column has no values.
std::optional<TimeSpread> SpreadOf(const catalog::Table& table, const catalog::pb::Column& column);
// For an integer, this is a number of its values.
uint32_t PeriodLength(const TimeSpread& spread, bool is_integer);
double CountPeriods(const TimeSpread& spread, uint32_t length);

}  // namespace varve::coordinator

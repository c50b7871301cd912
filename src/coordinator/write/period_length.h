#pragma once

#include <optional>

#include "catalog/snapshot.h"

namespace varve::coordinator {

inline constexpr uint32_t kDaysOfWeek = 7;

// How a table's rows lie along a column that can have periods. Each value of an integer counts as a day.
struct TimeSpread {
  double rows_per_day = 0;
  double days = 1;
  bool follows_files = false;  // Most files have only a small part of the days.
};

// From the files' statistics. Empty if the column has no values.
std::optional<TimeSpread> SpreadOf(const catalog::Table& table, const catalog::pb::Column& column);
uint32_t PeriodLength(const TimeSpread& spread, bool is_integer);

}  // namespace varve::coordinator

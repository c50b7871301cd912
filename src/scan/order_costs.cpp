#include "scan/order_costs.h"

#include <algorithm>
#include <ranges>

#include "columns/code_writer.h"

namespace varve::scan {
namespace {

constexpr double kPinpointShare = 1.0 / 128;
constexpr size_t kMostKeys = 4;
constexpr double kLeastGainOfKey = 0.03;

// These are nanoseconds: see journal/joined-order.md. For each row that is scanned:
constexpr double kCostOfAnyRow = 0.05;
constexpr double kCostOfComparing = 0.15;
constexpr double kCostOfLookingUp = 0.6;  // Among more keys than registers hold.
constexpr double kManyKeys = 4096;
constexpr double kCostOfOtherColumns = 0.5;  // If their cache lines are read.
constexpr double kRowsPerLine = 16;
constexpr double kCostOfMask = 0.02;  // Which a filter on the first key spares.
// For each row that passes, each run of a key, and each run that passes:
constexpr double kCostOfPassingRow = 1;
constexpr double kCostOfRun = 3;
constexpr double kCostOfPassingRun = 40;

// The rows that agree in a key and all before it.
struct Level {
  KeyName key;
  double values = 1;
  double run = 0;
};

double DistinctOf(const OrderCosts& costs, catalog::ColumnId column) {
  const auto shape = costs.columns.find(column);
  return shape == costs.columns.end() || shape->second.distinct == 0 ? costs.group_rows : shape->second.distinct;
}

std::vector<Level> LevelsOf(const OrderCosts& costs, std::span<const KeyName> order) {
  std::vector<Level> levels;
  for (const KeyName key : order) {
    // Keys of one column split its values between them.
    double left = DistinctOf(costs, key.column);
    for (const Level& earlier : levels) left /= earlier.key.column == key.column ? earlier.values : 1;
    const auto buckets = costs.buckets.find(key);
    const double values =
        key.attribute == 0 ? left : std::min(left, buckets != costs.buckets.end() ? buckets->second : 256);
    levels.push_back({key, values, (levels.empty() ? costs.group_rows : levels.back().run) / values});
  }
  return levels;
}

// For each tested row. `share` is 0 for a filter that pinpoints.
double CostOfFilter(const OrderCosts& costs, KeyName filter, double share, std::span<const Level> levels) {
  const double distinct = DistinctOf(costs, filter.column);
  const double test = filter.attribute != 0 && distinct > kManyKeys ? kCostOfLookingUp : kCostOfComparing;
  const double unserved = test + kCostOfOtherColumns * (std::min(1.0, kRowsPerLine * share) - share);
  const auto in_runs = [&](double run) {
    return run < columns::kLeastMeanRun ? unserved : (kCostOfRun + kCostOfPassingRun * share) / run;
  };
  double cost = unserved;
  double outer_run = costs.group_rows;
  double values_left = distinct;
  for (const Level& level : levels) {
    const double mask = &level == &levels.front() ? 0 : kCostOfMask;
    if (level.key.column == filter.column) {
      const bool is_plain = level.key.attribute == 0;
      if (is_plain || level.key == filter) cost = std::min(cost, mask + in_runs(level.run));
      if (share == 0 && is_plain) cost = std::min(cost, mask + test * 2 * columns::kZoneRows / outer_run);
      if (share == 0 && !is_plain) cost = std::min(cost, mask + test / level.values + in_runs(level.run));
      values_left /= level.values;
    }
    outer_run = level.run;
  }
  // The sort is stable, so a column that the file is sorted by acts as a last key.
  const auto shape = costs.columns.find(filter.column);
  const bool is_clustered = shape != costs.columns.end() && shape->second.clustered > 0.5;
  return is_clustered ? std::min(cost, kCostOfMask + in_runs(outer_run / values_left)) : cost;
}

}  // namespace

void FilteredRows::Count(double tested_rows, double passing_rows, bool may_pinpoint) {
  if (may_pinpoint && passing_rows < tested_rows * kPinpointShare) return Add({.pinpointed = tested_rows});
  Add({.tested = tested_rows, .passing = std::max(passing_rows, 1.0)});
}

void FilteredRows::Add(const FilteredRows& more, double times) {
  tested += more.tested * times;
  passing += more.passing * times;
  pinpointed += more.pinpointed * times;
}

double OrderCosts::Of(std::span<const KeyName> order) const {
  const std::vector<Level> levels = LevelsOf(*this, order);
  double cost = kCostOfAnyRow * scanned_rows;
  for (const auto& [key, rows] : filters) {
    if (rows.pinpointed > 0) cost += rows.pinpointed * CostOfFilter(*this, key, 0, levels);
    if (rows.tested > 0) cost += rows.tested * CostOfFilter(*this, key, rows.passing / rows.tested, levels);
    cost += kCostOfPassingRow * rows.passing;
  }
  return cost;
}

// Adds one key at a time, wherever it gains most.
std::vector<KeyName> OrderCosts::Cheapest() const {
  std::vector<KeyName> candidates;
  for (const auto& [column, shape] : columns) {
    if (shape.distinct > 1) candidates.push_back({column});
  }
  candidates.append_range(buckets | std::views::keys);
  std::vector<KeyName> order;
  while (order.size() < kMostKeys) {
    std::vector<KeyName> best;
    double bar = Of(order) * (1 - kLeastGainOfKey);
    for (const KeyName key : candidates) {
      for (size_t place = 0; place <= order.size() && !std::ranges::contains(order, key); ++place) {
        std::vector<KeyName> longer = order;
        longer.push_back(key);
        std::rotate(longer.begin() + static_cast<ptrdiff_t>(place), longer.end() - 1, longer.end());
        if (const double cost = Of(longer); cost < bar) std::tie(best, bar) = std::pair(std::move(longer), cost);
      }
    }
    if (best.empty()) break;
    order = std::move(best);
  }
  return order;
}

}  // namespace varve::scan

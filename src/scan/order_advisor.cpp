#include "scan/order_advisor.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

namespace varve::scan {
namespace {

constexpr double kPinpointShare = 1.0 / 128;
constexpr Duration kHalfLife = 5min;
// Rows of one value that fill a cache line or so, and are stored as a run.
constexpr double kLeastRun = 16;
// A further key splits those runs, so it must leave more, and gain a fair part of what the first does.
constexpr double kLeastRunOfSeveralKeys = 32;
constexpr double kLeastShareOfFirstGain = 1.0 / 8;
constexpr size_t kMostKeys = 3;
constexpr double kLeastShareOfScannedRows = 1.0 / 10;
constexpr double kGainToChange = 2;

double Gain(const FilterTally& tally) {
  const bool hardly_repeats = tally.distinct != 0 && tally.rows_per_value < kLeastRun;
  return hardly_repeats ? tally.pinpointed_rows : tally.removed_rows;
}

}  // namespace

void FilterTally::Count(double rows, double passing) {
  removed_rows += rows - passing;
  if (passing < rows * kPinpointShare) pinpointed_rows += rows - passing;
}

void OrderAdvisor::Add(std::span<const FilterTally> tallies, double scanned_rows, Instant now) {
  const std::lock_guard lock(mutex_);
  if (const int64_t halvings = (now - halved_at_) / kHalfLife; halvings > 0) {
    const double kept = std::exp2(-static_cast<double>(halvings));
    for (FilterTally& tally : tallies_ | std::views::values) {
      tally.removed_rows *= kept;
      tally.pinpointed_rows *= kept;
    }
    scanned_rows_ *= kept;
    halved_at_ = now;
  }
  scanned_rows_ += scanned_rows;
  for (const FilterTally& more : tallies) {
    if (more.id == 0) continue;
    FilterTally& tally = tallies_[more.id];
    tally.id = more.id;
    tally.type = more.type;
    tally.removed_rows += more.removed_rows;
    tally.pinpointed_rows += more.pinpointed_rows;
    if (more.distinct == 0) continue;
    tally.distinct = more.distinct;
    tally.rows_per_value = more.rows_per_value;
  }
}

bool OrderAdvisor::HasCounted(catalog::ColumnId id) const {
  const std::lock_guard lock(mutex_);
  const auto tally = tallies_.find(id);
  return tally != tallies_.end() && tally->second.distinct != 0;
}

OrderPtr OrderAdvisor::Advise(OrderPtr current) const {
  const std::lock_guard lock(mutex_);
  OrderPtr best = Best();
  const double bar = std::max(GainOf(current) * kGainToChange, scanned_rows_ * kLeastShareOfScannedRows);
  return GainOf(best) > bar ? best : current;
}

double OrderAdvisor::GainOf(const OrderPtr& order) const {
  double gain = 0;
  for (const catalog::pb::Column& key : order ? order->keys : std::vector<catalog::pb::Column>()) {
    if (const auto tally = tallies_.find(key.id()); tally != tallies_.end()) gain += Gain(tally->second);
  }
  return gain;
}

OrderPtr OrderAdvisor::Best() const {
  std::vector<const FilterTally*> candidates;
  for (const FilterTally& tally : tallies_ | std::views::values) {
    if (tally.distinct > 1 && Gain(tally) > 0) candidates.push_back(&tally);
  }
  if (candidates.empty()) return nullptr;
  std::ranges::stable_sort(candidates, std::greater(), [](const FilterTally* tally) { return Gain(*tally); });

  std::vector<const FilterTally*> chosen = {candidates.front()};
  double run = chosen.front()->rows_per_value;
  for (const FilterTally* tally : candidates | std::views::drop(1)) {
    if (chosen.size() == kMostKeys || Gain(*tally) < Gain(*chosen.front()) * kLeastShareOfFirstGain) break;
    if (run / tally->distinct < kLeastRunOfSeveralKeys) continue;
    run /= tally->distinct;
    chosen.push_back(tally);
  }
  std::vector<catalog::pb::Column> keys;
  for (const FilterTally* tally : chosen) {
    keys.emplace_back().set_id(tally->id);
    keys.back().set_type(tally->type);
  }
  return std::make_shared<RowOrder>(std::move(keys));
}

}  // namespace varve::scan

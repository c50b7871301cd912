#include "scan/order_advisor.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

namespace varve::scan {
namespace {

constexpr Duration kHalfLife = 5min;
constexpr int kShapesAveraged = 8;
// Of all rows that count, before it chooses again.
constexpr double kShareOfNewRows = 1.0 / 64;
constexpr double kCostShareToChange = 0.8;
// So that files do not get different orders that are about as good.
constexpr double kCostShareToReconsider = 0.95;
// In nanoseconds. It is more, but takes only cores that queries leave.
constexpr double kCostOfSortingValue = 1.5;
constexpr double kMostWastedShare = 1.0 / 8;

}  // namespace

void OrderAdvisor::Add(std::span<const FilterTally> tallies, double scanned_rows, double row_groups, Instant now) {
  const std::lock_guard lock(mutex_);
  Age(now);
  costs_.scanned_rows += scanned_rows;
  costs_.group_rows += (scanned_rows / row_groups - costs_.group_rows) * scanned_rows / costs_.scanned_rows;
  for (const FilterTally& tally : tallies) {
    if (tally.key.column == 0) continue;
    Column& column = columns_[tally.key.column];
    column.type = tally.type;
    costs_.filters[tally.key].Add(tally.rows);
    if (tally.key.attribute != 0) costs_.buckets[tally.key] = tally.buckets;
    if (tally.map != 0) {
      map_uses_[tally.map].rows += tally.mapped_rows;
      map_uses_[tally.map].wasted_rows += tally.wasted_rows;
    }
    if (!tally.shape) continue;
    ColumnShape& shape = costs_.columns[tally.key.column];
    ++column.shapes_seen;
    shape.distinct += (tally.shape->distinct - shape.distinct) / column.shapes_seen;
    shape.clustered += (tally.shape->clustered - shape.clustered) / column.shapes_seen;
  }
  rows_since_choice_ += scanned_rows;
  if (rows_since_choice_ >= costs_.scanned_rows * kShareOfNewRows) Choose();
}

void OrderAdvisor::Age(Instant now) {
  const int64_t halvings = (now - halved_at_) / kHalfLife;
  if (halvings <= 0) return;
  halved_at_ = now;
  const double kept = std::exp2(-static_cast<double>(halvings));
  costs_.scanned_rows *= kept;
  for (FilteredRows& rows : costs_.filters | std::views::values) rows.Add(FilteredRows(rows), kept - 1);
  std::erase_if(costs_.filters, [](const auto& filter) { return filter.second.tested + filter.second.pinpointed < 1; });
  std::erase_if(costs_.buckets, [&](const auto& key) { return !costs_.filters.contains(key.first); });
  for (MapUse& use : map_uses_ | std::views::values) use = {use.rows * kept, use.wasted_rows * kept};
  std::erase_if(map_uses_, [](const auto& use) { return use.second.rows < 1; });
  for (Column& column : columns_ | std::views::values) column.shapes_seen /= 2;
}

void OrderAdvisor::Choose() {
  rows_since_choice_ = 0;
  std::vector<KeyName> cheapest = costs_.Cheapest();
  if (costs_.Of(cheapest) < costs_.Of(best_keys_) * kCostShareToReconsider) best_keys_ = std::move(cheapest);
  std::erase_if(
      maps_, [&](const auto& map) { return !std::ranges::contains(best_keys_, map.first) || IsOutdated(*map.second); });
  best_ = nullptr;
  std::vector<OrderKey> keys;
  for (const KeyName name : best_keys_) {
    if (name.attribute != 0 && !maps_.contains(name)) return;
    OrderKey& key = keys.emplace_back();
    key.column.set_id(name.column);
    key.column.set_type(columns_[name.column].type);
    if (name.attribute != 0) key.map = maps_[name];
  }
  if (!keys.empty()) best_ = std::make_shared<RowOrder>(std::move(keys));
}

bool OrderAdvisor::WantsShape(catalog::ColumnId id) const {
  const std::lock_guard lock(mutex_);
  const auto column = columns_.find(id);
  return column == columns_.end() || column->second.shapes_seen < kShapesAveraged;
}

bool OrderAdvisor::WantsMap(KeyName key) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::contains(best_keys_, key) && !maps_.contains(key);
}

void OrderAdvisor::SetMap(KeyName key, columns::KeyMapPtr map) {
  const std::lock_guard lock(mutex_);
  map_uses_.erase(map->id());  // If it is the same again, it was only past versions that it did not suit.
  maps_[key] = std::move(map);
  Choose();
}

OrderPtr OrderAdvisor::Advise(OrderPtr current, double scans, double columns) {
  const std::lock_guard lock(mutex_);
  if (!best_ || best_->id == IdOf(current)) return current;
  const double before = CostOf(current);
  const double after = costs_.Of(best_keys_);
  const double saved = (before - after) / costs_.scanned_rows * scans;
  if (after >= before * kCostShareToChange || saved < kCostOfSortingValue * columns) return current;
  advised_ = best_->id;
  return best_;
}

OrderPtr OrderAdvisor::Proven() const {
  const std::lock_guard lock(mutex_);
  return IdOf(best_) == advised_ ? best_ : nullptr;
}

bool OrderAdvisor::IsOutdated(const columns::KeyMap& map) const {
  const auto use = map_uses_.find(map.id());
  return use != map_uses_.end() && use->second.wasted_rows > use->second.rows * kMostWastedShare;
}

double OrderAdvisor::CostOf(const OrderPtr& order) const {
  std::vector<KeyName> names;
  for (const OrderKey& key : order ? std::span(order->keys) : std::span<const OrderKey>()) {
    constexpr uint64_t kServesNoFilter = 2;  // Real attributes are odd.
    names.push_back({key.column.id(), !key.map ? 0 : IsOutdated(*key.map) ? kServesNoFilter : key.map->attribute()});
  }
  return costs_.Of(names);
}

}  // namespace varve::scan

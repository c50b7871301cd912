#include "coordinator/choice/copy_orders.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "sql/derived/copy_order.h"

namespace varve::coordinator {
namespace {

using sql::pb::Attribute;

// The rows that pass may lie apart, and each further piece of every part costs this share of reading it all.
constexpr double kShareOfPiece = 0.001;
constexpr size_t kMostKeys = 3;
constexpr size_t kMostOrdersOfLength = 12;
// A longer order must spare so much more than each of its two parts.
constexpr double kLeastGainOfLonger = 1.1;

// Whether rows that agree in `key` agree in `attribute`.
bool Determines(const Attribute& key, const Attribute& attribute) {
  const auto bytes = &Attribute::LookUp::SerializeAsString;
  return key.column_id() == attribute.column_id() &&
         std::ranges::equal(key.look_ups(), attribute.look_ups() | std::views::take(key.look_ups_size()), {}, bytes,
                            bytes);
}

// The coordinator finds the rows of the leading look-ups, which must all begin at one column. Workers find those of the
// table's own columns, wherever these stand.
bool CanBeSearched(const CopyOrders::Order& order) {
  const auto is_leading = [&](const Attribute& key) {
    return !key.look_ups().empty() && key.column_id() == order[0].column_id();
  };
  return std::ranges::all_of(order | std::views::drop_while(is_leading),
                             [](const Attribute& key) { return key.look_ups().empty(); });
}

}  // namespace

const std::vector<CopyOrders::Passing>& CopyOrders::PassingOf(const Attribute& key) const {
  const auto [known, is_new] = passing_.try_emplace(key.SerializeAsString(), samples_.size());
  if (!is_new) return known->second;
  double all_values = 0;
  for (const auto& [sample, passing] : std::views::zip(samples_, known->second)) {
    for (const auto& filter : sample.scan.filters) {
      if (filter.share >= passing.share || !Determines(key, filter.attribute)) continue;
      const auto depth = static_cast<size_t>(key.look_ups_size());
      all_values = depth < filter.keys.size() ? static_cast<double>(filter.keys[depth]) : filter.values / filter.share;
      passing = {filter.share, std::max(1.0, filter.share * all_values)};
    }
  }
  for (Passing& passing : known->second) {
    if (passing.share == 1) passing.values = all_values > 0 ? all_values : HUGE_VAL;
  }
  return known->second;
}

CopyOrders::Readings CopyOrders::ReadingsIn(const Order& order) const {
  Readings readings(samples_.size());
  for (const auto& [reading, first] : std::views::zip(readings, PassingOf(order[0])))
    reading.is_one_piece = first.share < 1 && first.values < 2;
  std::vector<Passing> so_far(samples_.size(), {1, 1});
  for (const Attribute& key : order) {
    for (const auto& [reading, all, own] : std::views::zip(readings, so_far, PassingOf(key))) {
      all = {all.share * own.share, all.values * own.values};
      reading.share = std::min(reading.share, all.share + (kShareOfPiece * (all.values - 1)));
    }
  }
  return readings;
}

std::vector<CopyOrders::Order> CopyOrders::Propose(const std::function<bool(const Attribute&)>& can_sort_by,
                                                   const std::function<double(const Readings&)>& gain_of) const {
  std::map<std::string, Attribute> keys;
  for (const Sample& sample : samples_) {
    for (const auto& filter : sample.scan.filters) {
      if (!filter.keys.empty() && filter.keys[0] > sql::kMostLookedUpRows) continue;
      for (Attribute key = filter.attribute; filter.values > 0; key.mutable_look_ups()->RemoveLast()) {
        if (!keys.try_emplace(key.SerializeAsString(), key).second || key.look_ups().empty()) break;
      }
    }
  }
  struct Proposal {
    Order order;
    double gain = 0;
  };
  std::vector<Proposal> singles;
  for (const Attribute& key : keys | std::views::values | std::views::filter(can_sort_by))
    singles.emplace_back(Order{key}, gain_of(ReadingsIn({key})));
  std::vector<Order> orders(std::from_range, singles | std::views::transform(&Proposal::order));
  std::vector<Proposal> shorter = singles;
  for (size_t length = 2; length <= kMostKeys; ++length) {
    std::vector<Proposal> longer;
    for (const auto& [start, next] : std::views::cartesian_product(shorter, singles)) {
      const double to_beat = kLeastGainOfLonger * std::max(start.gain, next.gain);
      const auto is_twin = [&](const Attribute& key) {
        return Determines(key, next.order[0]) || Determines(next.order[0], key);
      };
      Proposal both = start;
      both.order.push_back(next.order[0]);
      if (start.gain + next.gain <= to_beat || std::ranges::any_of(start.order, is_twin) || !CanBeSearched(both.order))
        continue;
      both.gain = gain_of(ReadingsIn(both.order));
      if (both.gain > to_beat) longer.push_back(std::move(both));
    }
    std::ranges::stable_sort(longer, std::greater(), &Proposal::gain);
    longer.resize(std::min(longer.size(), kMostOrdersOfLength));
    orders.append_range(longer | std::views::transform(&Proposal::order));
    shorter = std::move(longer);
  }
  return orders;
}

}  // namespace varve::coordinator

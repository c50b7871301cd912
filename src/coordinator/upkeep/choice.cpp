#include "coordinator/upkeep/choice.h"

#include <algorithm>
#include <ranges>
#include <valarray>

#include "base/error.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using sql::pb::Attribute;
using Costs = std::valarray<double>;  // In rows read, for each sample.

// Sizes are shares of the table's.
constexpr double kBudget = 0.5;
constexpr double kRoomForSummaries = 0.08;
// Each definition costs a scan of all new rows, and a test in each plan, however small it is.
constexpr double kSizeOfUpkeep = 0.02;
constexpr size_t kMostDefinitions = 16;
// Of the rows that a query spans: the cost of opening their files, which nothing spares.
constexpr double kLeastShare = 0.002;
// What any query costs besides its scan.
constexpr double kFixedRows = 100'000;
// Of the cost that is left, for a tiny one. The gap between the two keeps the choice from flapping.
constexpr double kGainToAdd = 0.006;
constexpr double kGainToKeep = 0.002;
constexpr double kCostToStartAnew = 0.85;
constexpr size_t kFewestSamplesServed = 5;
// A copy leaves out the columns that less of its gain needs.
constexpr double kGainOfColumn = 0.01;
constexpr double kBytesOfPosition = 4;
constexpr double kBytesOfCellsColumn = 2.5;
constexpr size_t kSeeds = 4;
// A summary grows by a need if that gains this share of what the summary gains for each byte.
constexpr double kWorthOfGrowth = 0.25;

struct Option {
  Definition definition;
  double size = 0;
  Costs costs;
};

double Price(const Option& option) { return 1 + option.size / kSizeOfUpkeep; }

Costs Least(Costs costs, const Costs& others) {
  for (size_t i = 0; i < costs.size(); ++i) costs[i] = std::min(costs[i], others[i]);
  return costs;
}

// Whether rows that agree in `key` agree in `attribute`.
bool Determines(const Attribute& key, const Attribute& attribute) {
  const auto bytes = &Attribute::LookUp::SerializeAsString;
  return key.column_id() == attribute.column_id() &&
         std::ranges::equal(key.look_ups(), attribute.look_ups() | std::views::take(key.look_ups_size()), {}, bytes,
                            bytes);
}

// Of rows that are sorted by `key`, the share that the scan reads.
double ShareRead(const sql::ScanNeed& scan, const Attribute& key) {
  double share = 1;
  for (const auto& filter : scan.filters) {
    if (!Determines(key, filter.attribute)) continue;
    // The keys that pass lie apart, and the more of them there are, the less is skipped between their runs.
    constexpr double kKeysInReach = 16;
    const auto depth = static_cast<size_t>(key.look_ups_size());
    const double keys = depth < filter.keys.size() ? filter.share * static_cast<double>(filter.keys[depth]) : 1;
    share = std::min(share, filter.share * std::max(1.0, keys / kKeysInReach));
  }
  return share;
}

class Chooser {
 public:
  explicit Chooser(const Situation& situation)
      : situation_(situation), samples_(situation.samples), plain_(samples_.size()) {
    Attribute own_order;
    if (!situation.table.options.cluster_by().empty()) own_order.set_column_id(situation.table.options.cluster_by(0));
    std::map<catalog::DefinitionId, size_t> places;
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      plain_[index] = Cost(index, ShareRead(sample.scan, own_order));
      if (!sample.summary) continue;
      const size_t place = places.try_emplace(catalog::IdOf(*sample.summary), needs_.size()).first->second;
      if (place == needs_.size()) needs_.push_back({&*sample.summary, DensityOf(*sample.summary)});
      needs_[place].samples.push_back(index);
    }
    for (const Definition& definition : situation.fixed) fixed_.push_back(OptionOf(definition));
  }

  Definitions Choose() const {
    std::vector<Option> before;
    for (const Definition& definition : situation_.chosen) before.push_back(OptionOf(definition));
    const std::vector<Option> amended = Improved(before, {});
    const std::vector<Option> anew = before.empty() ? amended : Improved({}, before);
    const auto& best = CostsWith(anew).sum() < kCostToStartAnew * CostsWith(amended).sum() ? anew : amended;
    return best | std::views::transform(&Option::definition) | std::ranges::to<std::vector>();
  }

 private:
  struct Need {
    const Definition* summary;
    Density density;
    std::vector<size_t> samples;
  };

  double Cost(size_t sample, double share) const {
    return kFixedRows + static_cast<double>(samples_[sample].scan.rows) * (share + kLeastShare);
  }
  double SummaryCost(size_t sample, const Density& density) const {
    return Cost(sample, 0) + plain_[sample] * density.rows;
  }
  double SizeOf(const Density& density) const { return density.bytes / situation_.bytes_for_each_row; }
  static double Gain(const Option& option, const Costs& now) { return now.sum() - Least(now, option.costs).sum(); }

  Density DensityOf(const Definition& definition) const {
    if (const auto known = situation_.measured.find(catalog::IdOf(definition)); known != situation_.measured.end())
      return known->second;
    const double columns = definition.columns_size();
    if (definition.kind() == Definition::SORTED_COPY) {
      return {1, kBytesOfPosition +
                     situation_.bytes_for_each_row * columns / static_cast<double>(situation_.table.columns.size())};
    }
    const double cells = situation_.summaries.cells_for_each_row(definition);
    return {cells, cells * (columns + 1) * kBytesOfCellsColumn};
  }

  Option OptionOf(const Definition& definition) const {
    const Density density = DensityOf(definition);
    Option option{definition, SizeOf(density), plain_};
    if (definition.kind() == Definition::SUMMARY) {
      for (const Need& need : needs_) {
        if (!situation_.summaries.serves(definition, *need.summary)) continue;
        for (const size_t sample : need.samples) option.costs[sample] = SummaryCost(sample, density);
      }
      return option;
    }
    sql::pb::CopySpec spec;
    VARVE_CHECK(spec.ParseFromString(definition.spec()));
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      if (!std::ranges::includes(definition.columns(), sample.scan.columns, {}, &catalog::pb::Column::id)) continue;
      option.costs[index] = Cost(index, ShareRead(sample.scan, spec.order(0)));
    }
    return option;
  }

  Costs CostsWith(const std::vector<Option>& options, const Option* without = nullptr) const {
    Costs costs = plain_;
    for (const auto* some : {&fixed_, &options}) {
      for (const Option& option : *some) {
        if (&option != without) costs = Least(costs, option.costs);
      }
    }
    return costs;
  }

  double RoomBeside(const std::vector<Option>& options) const {
    double room = kBudget;
    for (const auto* some : {&fixed_, &options}) {
      for (const Option& option : *some) room -= option.size;
    }
    return room;
  }

  // Copies come first: they also serve the queries that no sample has shown, and writes cost them little.
  std::vector<Option> Improved(std::vector<Option> options, const std::vector<Option>& built) const {
    Thin(options);
    for (const Definition::Kind kind : {Definition::SORTED_COPY, Definition::SUMMARY}) {
      for (size_t step = 0; step < 2 * kMostDefinitions && options.size() < kMostDefinitions; ++step) {
        std::optional<Option> best = BestBeside(options, built, kind);
        if (!best) break;
        options.push_back(*std::move(best));
        Thin(options);
      }
    }
    return options;
  }

  std::optional<Option> BestBeside(const std::vector<Option>& options, std::vector<Option> offers,
                                   Definition::Kind kind) const {
    const Costs now = CostsWith(options);
    const double room = RoomBeside(options) - (kind == Definition::SUMMARY ? 0 : kRoomForSummaries);
    offers.append_range(kind == Definition::SUMMARY ? Summaries(now, room) : Copies(now, room));
    std::erase_if(offers, [&](const Option& offer) {
      return offer.definition.kind() != kind || offer.size > room ||
             Gain(offer, now) < kGainToAdd * Price(offer) * now.sum() ||
             Costs(now[2.0 * offer.costs < now]).size() < kFewestSamplesServed;
    });
    if (offers.empty()) return std::nullopt;
    return *std::ranges::max_element(offers, {}, [&](const Option& offer) { return Gain(offer, now) / Price(offer); });
  }

  // Drops what the others have made idle, and the least worthy while they are over the budget.
  void Thin(std::vector<Option>& options) const {
    while (!options.empty()) {
      const double cost = CostsWith(options).sum();
      std::vector<double> gains;
      gains.reserve(options.size());
      for (const Option& option : options) gains.push_back((CostsWith(options, &option).sum() - cost) / Price(option));
      if (std::ranges::min(gains) > kGainToKeep * cost && RoomBeside(options) >= 0) return;
      options.erase(options.begin() + (std::ranges::min_element(gains) - gains.begin()));
    }
  }

  // One for each attribute that is filtered, and for each on the way to it.
  std::vector<Option> Copies(const Costs& now, double room) const {
    std::map<std::string, Attribute> keys;
    for (const Sample& sample : samples_) {
      for (const auto& filter : sample.scan.filters) {
        for (Attribute key = filter.attribute; filter.values > 0; key.mutable_look_ups()->RemoveLast()) {
          if (!keys.try_emplace(key.SerializeAsString(), key).second || key.look_ups().empty()) break;
        }
      }
    }
    std::vector<Option> options;
    for (const Attribute& key : keys | std::views::values | std::views::filter(situation_.can_sort_by)) {
      options.push_back(OptionOf(CopyBy(key, now, room)));
    }
    return options;
  }

  // With the columns that gain the most, as far as there is room.
  Definition CopyBy(const Attribute& key, const Costs& now, double room) const {
    sql::pb::CopySpec spec;
    *spec.add_order() = key;
    if (!key.look_ups().empty()) spec.add_order()->set_column_id(key.column_id());
    std::map<catalog::ColumnId, double> gains;
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      const double cost = Cost(index, ShareRead(sample.scan, key));
      if (2 * cost >= now[index]) continue;
      for (const catalog::ColumnId column : sample.scan.columns) gains[column] += now[index] - cost;
    }
    auto wanted = gains | std::views::keys | std::ranges::to<std::vector>();
    std::ranges::stable_sort(wanted, std::greater(), [&](catalog::ColumnId column) { return gains[column]; });
    std::set<catalog::ColumnId> columns = {key.column_id()};
    const auto define = [&] {
      return catalog::DefineDerived(Definition::SORTED_COPY, situation_.table, columns, spec.SerializeAsString());
    };
    Definition copy = define();
    for (const catalog::ColumnId column : wanted) {
      columns.insert(column);
      if (gains[column] < kGainOfColumn * gains[key.column_id()] || SizeOf(DensityOf(define())) > room) break;
      copy = define();
    }
    return copy;
  }

  double GainOf(const std::vector<const Need*>& served, const Density& density, const Costs& now) const {
    double gain = 0;
    for (const Need* need : served) {
      for (const size_t sample : need->samples) gain += std::max(0.0, now[sample] - SummaryCost(sample, density));
    }
    return gain;
  }

  // The worthiest needs, each grown by the others that it can serve at little more cost.
  std::vector<Option> Summaries(const Costs& now, double room) const {
    std::multimap<double, const Need*, std::greater<>> by_worth;
    for (const Need& need : needs_) {
      const double gain = GainOf({&need}, need.density, now);
      if (gain > 0 && SizeOf(need.density) <= room)
        by_worth.emplace(gain / (SizeOf(need.density) + kSizeOfUpkeep), &need);
    }
    std::vector<Option> options;
    std::set<const Need*> covered;
    for (const Need* seed : by_worth | std::views::values) {
      if (options.size() == kSeeds || covered.contains(seed)) continue;
      Definition summary = *seed->summary;
      std::vector<const Need*> served = {seed};
      double gain = GainOf(served, seed->density, now);
      double size = SizeOf(seed->density);
      for (const Need* need : by_worth | std::views::values) {
        auto wider = need == seed ? std::nullopt : situation_.summaries.serving_both(summary, *need->summary);
        if (!wider) continue;
        served.push_back(need);
        const Density density = DensityOf(*wider);
        const double more = GainOf(served, density, now) - gain;
        if (more <= 0 || SizeOf(density) > room ||
            more * (size + kSizeOfUpkeep) < kWorthOfGrowth * gain * (SizeOf(density) - size)) {
          served.pop_back();
          continue;
        }
        summary = *std::move(wider);
        gain += more;
        size = SizeOf(density);
      }
      covered.insert_range(served);
      options.push_back(OptionOf(summary));
    }
    return options;
  }

  const Situation& situation_;
  const std::span<const Sample> samples_;
  Costs plain_;  // With the table alone.
  std::vector<Need> needs_;
  std::vector<Option> fixed_;
};

}  // namespace

Definitions ChooseDerived(const Situation& situation) {
  return situation.samples.empty() ? Definitions() : Chooser(situation).Choose();
}

}  // namespace varve::coordinator

#include "coordinator/upkeep/choice.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <valarray>

#include "base/error.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using sql::pb::Attribute;
// For each sample and the queries that it stands for. The unit is a row that is read and fails a filter.
using Costs = std::valarray<double>;

// Sizes are shares of the table's.
constexpr double kBudget = 0.5;
constexpr double kRoomForSummaries = 0.05;
constexpr size_t kMostCopies = 6;
constexpr size_t kMostFailedCopies = 2;
// Of the rows that a query spans: the cost of opening their files. A summary has fewer.
constexpr double kShareOfFiles = 0.004;
constexpr double kShareOfFilesOfCells = 0.002;
// A row or cell that passes is joined and aggregated. Counting its distinct values costs more again.
constexpr double kCostOfPassing = 5;
constexpr double kCostOfDistinctCount = 3;
constexpr double kCostOfMember = 1;
// Cells are read by the row group too, and the latest rows beside them.
constexpr double kRowsOfSummary = 60'000;
constexpr double kShareLeftByIndex = 0.05;
// Prices are shares of what the samples cost at the least, and of this share of what they cost on the table alone. So
// they grow with the table, as building does, but a few queries that nothing serves do not raise them much.
constexpr double kShareOfPlainInPrices = 0.006;
// As Burden::upkeep.
constexpr double kUpkeepOfCopy = 2;
// Another copy in the place of a built one must leave at most this share of the cost.
constexpr double kCostToStartAnew = 0.85;
constexpr size_t kFewestSamplesServed = 5;
// A copy leaves out the columns that less of its gain needs.
constexpr double kGainOfColumn = 0.005;
constexpr double kBytesOfPosition = 1.5;
constexpr size_t kMostDemands = 800;

struct Option {
  Definition definition;
  double size = 0;
  Costs costs;
};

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
    // The keys that pass lie apart, so each further one costs a piece of every part.
    constexpr double kShareOfPiece = 0.001;
    const auto depth = static_cast<size_t>(key.look_ups_size());
    const double keys = depth < filter.keys.size() ? filter.share * static_cast<double>(filter.keys[depth]) : 1;
    share = std::min(share, filter.share + kShareOfPiece * std::max(0.0, keys - 1));
  }
  return share;
}

// Of the rows that the scan spans, the share that passes its filters. Pruning has applied those on the time.
double SharePassing(const sql::ScanNeed& scan, catalog::ColumnId time) {
  std::map<std::string, double> shares;
  for (const auto& filter : scan.filters) {
    if (filter.attribute.column_id() == time) continue;
    double& share = shares.try_emplace(filter.attribute.SerializeAsString(), 1).first->second;
    share = std::min(share, filter.share);
  }
  return std::ranges::fold_left(shares | std::views::values, 1.0, std::multiplies());
}

class Chooser {
 public:
  Chooser(const Situation& situation, SummaryRules& rules)
      : situation_(situation), rules_(rules), samples_(situation.samples), plain_(samples_.size()) {
    Attribute own_order;
    if (!situation.table.options.cluster_by().empty()) own_order.set_column_id(situation.table.options.cluster_by(0));
    std::map<std::string, size_t> numbers;
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      const double rows = sample.weight * static_cast<double>(sample.scan.rows);
      const double passing = rows * SharePassing(sample.scan, situation.table.options.period().column_id());
      const double share = ShareRead(sample.scan, own_order);
      const bool counts = sample.summary && rules.CountsDistinct(*sample.summary);
      costs_of_passing_.push_back(passing * (kCostOfPassing + (counts ? kCostOfDistinctCount : 0)));
      plain_[index] = Cost(index, share);
      Demand& demand = demands_.emplace_back(sample.summary ? rules.WaysFor(sample) : std::vector<Wish>(), 1);
      demand.least_cost = (sample.weight * (kFixedRows + kRowsOfSummary)) + (rows * kShareOfFilesOfCells);
      demand.cost_of_cells = (rows * share) + (passing * kCostOfPassing);
      demand.cost_of_members = passing * kCostOfMember;
      const auto bytes = std::as_bytes(std::span(demand.ways));
      kinds_.push_back(numbers.try_emplace({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, numbers.size())
                           .first->second);
      market_.unit_of_price += demand.least_cost + (kShareOfPlainInPrices * plain_[index]);
    }
    for (const Definitions* some : {&situation.fixed, &situation.chosen}) {
      for (const Definition& held : *some) {
        const auto [density, share] = BuiltOf(held);
        if (share == 0) continue;
        if (held.kind() == Definition::SORTED_COPY) {
          bytes_for_each_guessed_ = (density.bytes - kBytesOfPosition) / GuessedBytesOf(held.columns());
        } else {
          market_.measured_cells[rules.TraitsOf(held) & rules.Keys()] = density.rows;
        }
      }
    }
    fixed_ = PlanOf(situation.fixed);
    with_fixed_ = CostsOf(fixed_);
  }

  Choice Choose() const {
    const Plan before = PlanOf(situation_.chosen);
    // A copy that was chosen from fewer samples lacks their rare columns.
    std::vector<Option> kept = before.copies;
    std::erase_if(kept,
                  [&](const Option& copy) { return !IndexOf(copy.definition) && BuiltOf(copy.definition).share == 0; });
    Thin(kept, with_fixed_);
    Plan best = WithMoreCopies(kept, before.summaries);
    if (std::ranges::any_of(kept, [&](const Option& copy) { return !IndexOf(copy.definition); })) {
      Plan anew = WithMoreCopies({}, before.summaries);
      if (Total(anew) < kCostToStartAnew * Total(best)) best = std::move(anew);
    }

    const double present = Least(CostsOf(before, /*as_built=*/true), CostsOf(fixed_, /*as_built=*/true)).sum();
    Choice choice{.gain = 1 - (Least(CostsOf(best), with_fixed_).sum() / present)};
    for (const Option& copy : best.copies) choice.definitions.push_back(copy.definition);
    std::vector<Option> summaries;
    summaries.reserve(best.summaries.size());
    for (const SummaryPick& pick : best.summaries)
      summaries.push_back({pick.definition ? *pick.definition : rules_.Define(pick.traits), 0, CostsOf({{}, {pick}})});
    for (Costs now = CostsWith(best.copies); !summaries.empty();) {
      const auto next = std::ranges::max_element(summaries, {}, [&](const Option& one) { return Gain(one, now); });
      choice.definitions.push_back(next->definition);
      choice.gains[catalog::IdOf(next->definition)] = Gain(*next, now);
      now = Least(now, next->costs);
      summaries.erase(next);
    }
    return choice;
  }

 private:
  struct Plan {
    std::vector<Option> copies;  // And indexes, which also spare rows whatever the query does with them.
    std::vector<SummaryPick> summaries;
  };

  // If it reads this share of the rows that it spans.
  double Cost(size_t sample, double share) const {
    const Sample& one = samples_[sample];
    return (one.weight * (kFixedRows + static_cast<double>(one.scan.rows) * (share + kShareOfFiles))) +
           costs_of_passing_[sample];
  }
  double SizeOf(double bytes) const { return bytes / situation_.bytes_for_each_row; }
  static double Gain(const Option& option, const Costs& now) { return now.sum() - Least(now, option.costs).sum(); }

  double PriceOf(const Option& copy) const {
    return market_.PriceOf({.burden = {1, copy.size * situation_.bytes_for_each_row, kUpkeepOfCopy},
                            .is_built = BuiltOf(copy.definition).share > 0});
  }

  // The samples' costs and the prices.
  double Total(const Plan& plan) const {
    double total = Least(CostsOf(plan), with_fixed_).sum();
    for (const Option& copy : plan.copies) total += PriceOf(copy);
    for (const SummaryPick& pick : plan.summaries) total += market_.PriceOf(pick);
    return total;
  }

  Situation::Built BuiltOf(const Definition& definition) const {
    const auto known = situation_.built.find(catalog::IdOf(definition));
    return known != situation_.built.end() ? known->second : Situation::Built{.share = 0};
  }

  double GuessedBytesOf(const auto& columns) const {
    double bytes = 0;
    for (const catalog::pb::Column& column : columns)
      bytes += situation_.guessed_bytes.contains(column.id()) ? situation_.guessed_bytes.at(column.id()) : 1;
    return bytes;
  }

  double SizeOfCopy(const Definition& copy) const {
    const auto [density, share] = BuiltOf(copy);
    return SizeOf(share > 0 ? density.bytes
                            : kBytesOfPosition + (bytes_for_each_guessed_ * GuessedBytesOf(copy.columns())));
  }

  Option OptionOf(const Definition& copy) const {
    Option option{copy, SizeOfCopy(copy), plain_};
    sql::pb::CopySpec spec;
    VARVE_CHECK(spec.ParseFromString(copy.spec()));
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      if (!std::ranges::includes(copy.columns(), sample.scan.columns, {}, &catalog::pb::Column::id)) continue;
      option.costs[index] = Cost(index, ShareRead(sample.scan, spec.order(0)));
    }
    return option;
  }

  const Situation::Index* IndexOf(const Definition& definition) const {
    const auto found = std::ranges::find(situation_.indexes, catalog::IdOf(definition),
                                         [](const Situation::Index& index) { return catalog::IdOf(index.definition); });
    return found != situation_.indexes.end() ? &*found : nullptr;
  }

  Option OptionOf(const Situation::Index& index) const {
    const auto [density, share] = BuiltOf(index.definition);
    Option option{index.definition, SizeOf((share > 0 ? density : index.density).bytes), plain_};
    const auto seeks = [&](const auto& filter) {
      return SuitsIndex(filter) && filter.attribute.column_id() == index.column;
    };
    for (const auto& [number, sample] : std::views::enumerate(samples_)) {
      if (std::ranges::none_of(sample.scan.filters, seeks)) continue;
      // Asking the index is a query of its own.
      option.costs[number] = std::min(plain_[number], Cost(number, kShareLeftByIndex) + sample.weight * kFixedRows);
    }
    return option;
  }

  Plan PlanOf(const Definitions& definitions) const {
    Plan plan;
    for (const Definition& definition : definitions) {
      if (const auto* index = IndexOf(definition); index || definition.kind() == Definition::SORTED_COPY) {
        plan.copies.push_back(index ? OptionOf(*index) : OptionOf(definition));
        continue;
      }
      const auto [density, share] = BuiltOf(definition);
      const Traits traits = rules_.TraitsOf(definition);
      Burden burden = market_.BurdenOf(traits, SummaryRules::Care::kEstimate);
      if (share > 0) std::tie(burden.cells, burden.bytes) = std::pair(density.rows, density.bytes);
      plan.summaries.emplace_back(traits, burden, share > 0, definition);
    }
    return plan;
  }

  Costs CostsOf(const Plan& plan, bool as_built = false) const {
    Costs base = plain_;
    for (size_t sample = 0; as_built && sample < base.size(); ++sample)
      base[sample] = std::lerp(Cost(sample, 1), plain_[sample], situation_.share_sorted);
    Costs costs = base;
    for (const Option& copy : plan.copies) {
      const double built = as_built ? BuiltOf(copy.definition).share : 1;
      costs = Least(costs, base + (built * (copy.costs - base)));
    }
    for (const SummaryPick& pick : plan.summaries) {
      for (size_t sample = 0; sample < costs.size() && (pick.is_built || !as_built); ++sample)
        costs[sample] = std::min(costs[sample], market_.CostWith(demands_[sample], pick));
    }
    return costs;
  }

  // Unites the samples that have the same ways, and about the same cost beside that of cells. The dearest come first.
  std::vector<Demand> DemandsAt(const Costs& costs) const {
    std::map<std::pair<size_t, int>, Demand> alike;
    for (const auto& [sample, own] : std::views::enumerate(demands_)) {
      if (own.ways.empty() || costs[sample] <= own.least_cost) continue;
      const int cells_to_lose = std::ilogb((costs[sample] - own.least_cost) / own.cost_of_cells);
      Demand& all = alike.try_emplace({kinds_[sample], cells_to_lose}, own.ways).first->second;
      all.samples += 1;
      all.cost += costs[sample];
      all.least_cost += own.least_cost;
      all.cost_of_cells += own.cost_of_cells;
      all.cost_of_members += own.cost_of_members;
    }
    std::vector<Demand> demands(std::from_range, alike | std::views::values | std::views::as_rvalue);
    std::ranges::stable_sort(demands, std::greater(), [](const Demand& one) { return one.cost - one.least_cost; });
    demands.resize(std::min(demands.size(), kMostDemands));
    return demands;
  }

  // The summaries that suit these copies, and those of the copies that they leave a use.
  Plan Around(std::vector<Option> copies, std::vector<SummaryPick> summaries) const {
    const std::vector<Demand> demands = DemandsAt(CostsWith(copies));
    SummaryMarket market = market_;
    market.demands = demands;
    market.room = RoomBeside(copies);
    Plan plan{.summaries = ImproveSummaries(market, std::move(summaries))};
    Thin(copies, Least(CostsOf(plan), with_fixed_));
    plan.copies = std::move(copies);
    return plan;
  }

  Costs CostsWith(const std::vector<Option>& copies) const { return Least(CostsOf({copies}), with_fixed_); }

  double RoomBeside(const std::vector<Option>& copies) const {
    double room = kBudget;
    for (const auto* some : {&fixed_.copies, &copies}) {
      for (const Option& copy : *some) room -= copy.size;
    }
    for (const SummaryPick& pick : fixed_.summaries) room -= SizeOf(pick.burden.bytes);
    return room;
  }

  // Returns the copies and indexes that might repay their price in this plan, the most promising first.
  std::vector<Option> OffersBeside(const Plan& plan) const {
    const Costs without_summaries = CostsWith(plan.copies);
    const Costs with_summaries = Least(CostsOf(plan), with_fixed_);
    const double room = RoomBeside(plan.copies);
    std::vector<Option> offers = Copies(without_summaries, room - kRoomForSummaries);
    for (const Situation::Index& index : situation_.indexes) offers.push_back(OptionOf(index));
    double price_of_summaries = 0;
    for (const SummaryPick& pick : plan.summaries) price_of_summaries += market_.PriceOf(pick);
    const double gain_of_summaries = without_summaries.sum() - with_summaries.sum() + 1;
    // It may also make some summaries idle.
    const auto worth = [&](const Option& offer) {
      const double gain = Gain(offer, with_summaries);
      return gain - PriceOf(offer) + (price_of_summaries * (Gain(offer, without_summaries) - gain) / gain_of_summaries);
    };
    std::erase_if(offers, [&](const Option& offer) {
      const size_t served = Costs(without_summaries[1.5 * offer.costs < without_summaries]).size();
      return offer.size > room || served < kFewestSamplesServed || worth(offer) <= 0;
    });
    std::ranges::stable_sort(offers, std::greater(), worth);
    return offers;
  }

  // Each must earn its room against the summaries that could have it.
  Plan WithMoreCopies(const std::vector<Option>& copies, const std::vector<SummaryPick>& summaries) const {
    Plan best = Around(copies, summaries);
    std::set<catalog::DefinitionId> tried;
    for (size_t failures = 0; failures < kMostFailedCopies && best.copies.size() < kMostCopies;) {
      const std::vector<Option> offers = OffersBeside(best);
      const auto offer = std::ranges::find_if(
          offers, [&](const Option& each) { return tried.insert(catalog::IdOf(each.definition)).second; });
      if (offer == offers.end()) break;
      std::vector<Option> more = best.copies;
      more.push_back(*offer);
      if (Plan plan = Around(std::move(more), summaries); Total(plan) < Total(best)) {
        best = std::move(plan);
      } else {
        ++failures;
      }
    }
    return best;
  }

  // Drops what the others have made idle, and the least worthy while they are over the budget.
  void Thin(std::vector<Option>& copies, const Costs& without_copies) const {
    const auto cost_without = [&](const Option* left_out) {
      Costs costs = without_copies;
      for (const Option& copy : copies) costs = &copy == left_out ? costs : Least(costs, copy.costs);
      return costs.sum();
    };
    while (!copies.empty()) {
      const double cost = cost_without(nullptr);
      const auto worth = [&](const Option& copy) { return (cost_without(&copy) - cost) / PriceOf(copy); };
      const auto least = std::ranges::min_element(copies, {}, worth);
      if (worth(*least) > 1 && RoomBeside(copies) >= 0) return;
      copies.erase(least);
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
    std::map<catalog::ColumnId, double> gains;
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      const double cost = Cost(index, ShareRead(sample.scan, key));
      if (1.5 * cost >= now[index]) continue;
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
      if (gains[column] < kGainOfColumn * gains[key.column_id()] || SizeOfCopy(define()) > room) break;
      copy = define();
    }
    return copy;
  }

  const Situation& situation_;
  SummaryRules& rules_;
  const std::span<const Sample> samples_;
  double bytes_for_each_guessed_ = situation_.bytes_for_each_row / GuessedBytesOf(situation_.table.columns);
  // These four are for each sample.
  Costs plain_;  // With the table alone.
  std::vector<double> costs_of_passing_;
  std::vector<Demand> demands_;  // Without their `cost`.
  std::vector<size_t> kinds_;    // Those with the same ways have the same.
  SummaryMarket market_{.rules = rules_, .bytes_for_each_row = situation_.bytes_for_each_row};
  Plan fixed_;
  Costs with_fixed_;
};

}  // namespace

Choice ChooseDerived(const Situation& situation, SummaryRules& rules) {
  double room = kBudget * situation.bytes_for_each_row;
  for (const catalog::DefinitionId id : situation.fixed | std::views::transform(catalog::IdOf))
    room -= situation.built.contains(id) ? situation.built.at(id).density.bytes : 0;
  return situation.samples.empty() || room <= 0 ? Choice() : Chooser(situation, rules).Choose();
}

}  // namespace varve::coordinator

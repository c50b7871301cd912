#include "coordinator/upkeep/choice.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <unordered_map>
#include <valarray>

#include "base/error.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using sql::pb::Attribute;
using Costs = std::valarray<double>;  // In rows read, for each sample and the queries that it stands for.

// Sizes are shares of the table's.
constexpr double kBudget = 0.5;
constexpr double kRoomForSummaries = 0.05;
// Each copy costs a scan of all new rows, and a test in each plan, however small it is.
constexpr double kSizeOfUpkeep = 0.02;
constexpr size_t kMostCopies = 6;
// Of the rows that a query spans: the cost of opening their files, which nothing spares.
constexpr double kLeastShare = 0.002;
// Cells are read by the row group too, so a summary gains nothing on a scan of fewer rows.
constexpr double kRowsOfSummary = 60'000;
constexpr double kShareLeftByIndex = 0.05;
// Of the cost that is left, for a tiny one. The gap between the two keeps the choice from flapping.
constexpr double kGainToAdd = 0.006;
constexpr double kGainToKeep = 0.002;
// Any change costs builds, and voids some of the kept plans.
constexpr double kCostToChange = 0.96;
constexpr double kCostToStartAnew = 0.85;
constexpr size_t kFewestSamplesServed = 5;
// A copy leaves out the columns that less of its gain needs.
constexpr double kGainOfColumn = 0.005;
constexpr double kBytesOfPosition = 1.5;
// The first parts of a summary are small, and so less compact than it will be.
constexpr double kBuiltToMeasure = 0.25;
constexpr size_t kMostDemands = 1000;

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
    // The keys that pass lie apart, so each further one costs a piece of every part.
    constexpr double kShareOfPiece = 0.001;
    const auto depth = static_cast<size_t>(key.look_ups_size());
    const double keys = depth < filter.keys.size() ? filter.share * static_cast<double>(filter.keys[depth]) : 1;
    share = std::min(share, filter.share + kShareOfPiece * std::max(0.0, keys - 1));
  }
  return share;
}

class Chooser {
 public:
  Chooser(const Situation& situation, SummaryRules& rules)
      : situation_(situation), rules_(rules), samples_(situation.samples), plain_(samples_.size()) {
    Attribute own_order;
    if (!situation.table.options.cluster_by().empty()) own_order.set_column_id(situation.table.options.cluster_by(0));
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      plain_[index] = Cost(index, ShareRead(sample.scan, own_order));
      if (!sample.summary) continue;
      const auto [need, is_new] = needs_.try_emplace(catalog::IdOf(*sample.summary));
      if (is_new) need->second.wish = rules.WishOf(*sample.summary);
      need->second.samples.push_back(index);
    }
    for (const Definitions* some : {&situation.fixed, &situation.chosen}) {
      for (const Definition& held : *some) {
        const auto [density, share] = BuiltOf(held);
        if (held.kind() == Definition::SORTED_COPY) {
          bytes_of_column_ = std::max(bytes_of_column_, (density.bytes - kBytesOfPosition) / held.columns_size());
        } else if (share > kBuiltToMeasure) {
          measured_[rules.TraitsOf(held)] = density;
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
    Plan best = Around(kept, before.summaries, ThinSummaries);
    const auto consider = [&](Plan other, double most_cost) {
      if (Total(other) < (situation_.built.empty() ? 1 : most_cost) * Total(best)) best = std::move(other);
    };
    consider(WithMoreCopies(kept, before.summaries), kCostToChange);
    if (!kept.empty()) consider(WithMoreCopies({}, before.summaries), kCostToStartAnew);
    if (!before.summaries.empty()) consider(Around(best.copies, {}), kCostToStartAnew);

    Choice choice{.gain = 1 - Total(best) /
                                  Least(CostsOf(before, /*as_built=*/true), CostsOf(fixed_, /*as_built=*/true)).sum()};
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
  struct Need {
    std::optional<Wish> wish;
    std::vector<size_t> samples;
  };
  struct Plan {
    std::vector<Option> copies;  // And indexes, which also spare rows whatever the query does with them.
    std::vector<SummaryPick> summaries;
  };

  double Cost(size_t sample, double share) const {
    const Sample& one = samples_[sample];
    return one.weight * (kFixedRows + static_cast<double>(one.scan.rows) * (share + kLeastShare));
  }
  double LeastCostOfSummary(size_t sample) const { return Cost(sample, 0) + samples_[sample].weight * kRowsOfSummary; }
  double SizeOf(const Density& density) const { return density.bytes / situation_.bytes_for_each_row; }
  double Total(const Plan& plan) const { return Least(CostsOf(plan), with_fixed_).sum(); }
  static double Gain(const Option& option, const Costs& now) { return now.sum() - Least(now, option.costs).sum(); }

  Situation::Built BuiltOf(const Definition& definition) const {
    const auto known = situation_.built.find(catalog::IdOf(definition));
    return known != situation_.built.end() ? known->second : Situation::Built{.share = 0};
  }

  Density Estimate(const Traits& traits, bool may_query) const {
    const auto known = measured_.find(traits);
    return known != measured_.end() ? known->second : rules_.Estimate(traits, may_query);
  }

  double SizeOfCopy(const Definition& copy) const {
    const auto [density, share] = BuiltOf(copy);
    return SizeOf(share > 0 ? density : Density{1, kBytesOfPosition + bytes_of_column_ * copy.columns_size()});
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
    Option option{index.definition, SizeOf(share > kBuiltToMeasure ? density : index.density), plain_};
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
      const Traits traits = rules_.TraitsOf(definition);
      plan.summaries.emplace_back(traits, Estimate(traits, true), BuiltOf(definition).share, definition);
    }
    return plan;
  }

  Costs CostsOf(const Plan& plan, bool as_built = false) const {
    Costs base = plain_;
    for (size_t sample = 0; as_built && sample < base.size(); ++sample)
      base[sample] = std::lerp(Cost(sample, 1), plain_[sample], situation_.share_sorted);
    Costs costs = base;
    const auto offer = [&](size_t sample, double cost, double built) {
      costs[sample] = std::min(costs[sample], as_built ? std::lerp(base[sample], cost, built) : cost);
    };
    for (const Option& copy : plan.copies) {
      const double built = BuiltOf(copy.definition).share;
      for (size_t sample = 0; sample < costs.size(); ++sample) offer(sample, copy.costs[sample], built);
    }
    for (const auto& [pick, need] : std::views::cartesian_product(plan.summaries, needs_ | std::views::values)) {
      if (!need.wish || !need.wish->IsMetBy(pick.traits)) continue;
      for (const size_t sample : need.samples)
        offer(sample, LeastCostOfSummary(sample) + plain_[sample] * pick.density.rows, pick.built);
    }
    return costs;
  }

  // The dearest come first.
  std::vector<Demand> DemandsAt(const Costs& costs) const {
    std::vector<Demand> demands;
    for (const Need& need : needs_ | std::views::values) {
      if (!need.wish) continue;
      std::map<int, Demand> by_cost;
      for (const size_t sample : need.samples) {
        if (costs[sample] <= LeastCostOfSummary(sample)) continue;
        Demand& demand =
            by_cost.try_emplace(std::ilogb(costs[sample] / samples_[sample].weight), *need.wish).first->second;
        ++demand.samples;
        demand.cost += costs[sample];
        demand.least_cost += LeastCostOfSummary(sample);
        demand.rows += plain_[sample];
      }
      demands.append_range(by_cost | std::views::values);
    }
    std::ranges::stable_sort(demands, std::greater(), [](const Demand& one) { return one.cost - one.least_cost; });
    demands.resize(std::min(demands.size(), kMostDemands));
    return demands;
  }

  // The summaries that suit these copies, and those of the copies that they leave a use.
  Plan Around(std::vector<Option> copies, std::vector<SummaryPick> summaries,
              decltype(&ImproveSummaries) search = ImproveSummaries) const {
    const Costs costs = CostsWith(copies);
    const std::vector<Demand> demands = DemandsAt(costs);
    SummaryMarket market{demands, costs.sum(), situation_.bytes_for_each_row, RoomBeside(copies),
                         std::bind_front(&Chooser::Estimate, this)};
    for (const Demand& demand : demands) market.other_cost -= demand.cost;
    Plan plan{.summaries = search(market, std::move(summaries))};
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
    for (const SummaryPick& pick : fixed_.summaries) room -= SizeOf(pick.density);
    return room;
  }

  // Each must earn its room against the summaries that could have it.
  Plan WithMoreCopies(std::vector<Option> copies, const std::vector<SummaryPick>& summaries) const {
    Plan best = Around(copies, summaries);
    while (copies.size() < kMostCopies) {
      const Costs now = CostsWith(copies);
      const double room = RoomBeside(copies);
      std::vector<Option> offers = Copies(now, room - kRoomForSummaries);
      std::erase_if(offers, [&](const Option& offer) {
        return offer.size > room || Costs(now[2.0 * offer.costs < now]).size() < kFewestSamplesServed;
      });
      if (offers.empty()) break;
      const auto worth = [&](const Option& offer) { return Gain(offer, now) / Price(offer); };
      copies.push_back(*std::ranges::max_element(offers, {}, worth));
      Plan more = Around(copies, summaries);
      if (Total(more) >= (1 - kGainToAdd * Price(copies.back())) * Total(best)) break;
      best = std::move(more);
    }
    for (const Situation::Index& index : situation_.indexes) {
      const Option offer = OptionOf(index);
      const double least_gain = kGainToAdd * Price(offer) * Total(best);
      if (best.copies.size() >= kMostCopies || offer.size > RoomBeside(best.copies) ||
          Gain(offer, CostsWith(best.copies)) < least_gain)
        continue;
      copies = best.copies;
      copies.push_back(offer);
      if (Plan more = Around(copies, best.summaries); Total(more) < Total(best) - least_gain) best = std::move(more);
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
      const auto worth = [&](const Option& copy) { return (cost_without(&copy) - cost) / Price(copy); };
      const auto least = std::ranges::min_element(copies, {}, worth);
      if (worth(*least) > kGainToKeep * cost && RoomBeside(copies) >= 0) return;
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
      if (gains[column] < kGainOfColumn * gains[key.column_id()] || SizeOfCopy(define()) > room) break;
      copy = define();
    }
    return copy;
  }

  const Situation& situation_;
  SummaryRules& rules_;
  const std::span<const Sample> samples_;
  double bytes_of_column_ = situation_.bytes_for_each_row / static_cast<double>(situation_.table.columns.size());
  Costs plain_;  // With the table alone.
  std::map<catalog::DefinitionId, Need> needs_;
  std::unordered_map<Traits, Density> measured_;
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

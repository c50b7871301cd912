#include "coordinator/upkeep/choice.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <valarray>

#include "coordinator/choice/copy_columns.h"
#include "coordinator/choice/copy_orders.h"
#include "sql/derived/copy_order.h"

namespace varve::coordinator {
namespace {

using Definition = catalog::pb::DerivedDefinition;
using sql::pb::Attribute;
// For each sample and the queries that it stands for. The unit is a row that is read and fails a filter.
using Costs = std::valarray<double>;

// Sizes are shares of the table's.
constexpr double kRoomForSummaries = 0.05;
constexpr size_t kMostCopies = 8;
// What a copy must spare for the room that it takes, in units of price for the table's size. The price that fills the
// budget best is not known, so each of these is tried. A plan with the other leaves more room to summaries.
constexpr std::array kPricesOfRoom = {0.5, 2.0, 5.0, 12.0};
constexpr double kPriceOfSummariesRoom = 3;
// Some queries that summaries seem to serve will miss them, since they ask what no sample did. Copies do not fail so.
// That share is taken to be this over the root of the number of samples.
constexpr double kMissesOfOneSample = 5;
constexpr double kFewestMisses = 0.12;  // Summaries also fall behind writes.
constexpr double kMostMisses = 0.3;
// Of the rows that a query spans: the cost of opening their files. A summary has fewer.
constexpr double kShareOfFiles = 0.004;
constexpr double kShareOfFilesOfCells = 0.002;
// A row that passes is joined and aggregated. A cell has more and wider measures.
constexpr double kCostOfPassing = 3;
constexpr double kCostOfPassingCell = 5;
// Its other columns come from memory or the disk with those of so many neighbours, at this cost for each of them. So a
// filter that passes a few scattered rows in a hundred spares little.
constexpr double kRowsFetchedTogether = 64;
constexpr double kCostOfFetching = 2;
// Cells are read by the row group too, and the latest rows beside them.
constexpr double kRowsOfSummary = 60'000;
constexpr double kShareLeftByIndex = 0.05;
// Prices are shares of what the samples cost at the least, and of this share of what they cost on the table alone. So
// they grow with the table, as building does, but a few queries that nothing serves do not raise them much.
constexpr double kShareOfPlainInPrices = 0.006;
// As Burden::upkeep.
constexpr double kUpkeepOfCopy = 2.5;
constexpr double kUpkeepOfCopyingAll = 50;  // For as many bytes as the table has.
// Other copies in the place of built ones must leave at most the first share of the cost. The second holds while those
// are not built yet, and keeps each choice from beginning them again.
constexpr double kCostToStartAnew = 0.85;
constexpr double kCostToChangePlans = 0.96;
// A copy must make so many samples so much cheaper than the summaries do. So none is built only for their misses.
constexpr size_t kFewestSamplesServed = 5;
constexpr double kLeastSpeedUp = 1.5;
constexpr double kBytesOfPosition = 2.2;
constexpr size_t kMostDemands = 800;

struct Option {
  Definition definition;
  double size = 0;
  Costs costs;
  double upkeep = kUpkeepOfCopy;
};

Costs Least(Costs costs, const Costs& others) {
  for (size_t i = 0; i < costs.size(); ++i) costs[i] = std::min(costs[i], others[i]);
  return costs;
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
    own_shares_ = orders_.SharesRead({own_order});
    std::map<std::string, size_t> numbers;
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      const double rows = sample.weight * static_cast<double>(sample.scan.rows);
      const double passing = rows * SharePassing(sample.scan, situation.table.options.period().column_id());
      const double share = own_shares_[index];
      passing_rows_.push_back(passing);
      costs_of_passing_.push_back(passing *
                                  (kCostOfPassing + (sample.summary ? rules.CostOfCounting(*sample.summary) : 0)));
      plain_[index] = Cost(index, share);
      Demand& demand = demands_.emplace_back(sample.summary ? rules.WaysFor(sample) : std::vector<Wish>(), 1);
      demand.least_cost = (sample.weight * (kFixedRows + kRowsOfSummary)) + (rows * kShareOfFilesOfCells);
      demand.cost_of_cells = (rows * share) + (passing * kCostOfPassingCell);
      demand.read_rows = rows * share;
      demand.passing_rows = passing;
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
          bytes_for_each_guessed_ =
              std::max(density.bytes - kBytesOfPosition, density.bytes / 2) / GuessedBytesOf(held.columns());
        } else {
          market_.measured_cells[rules.TraitsOf(held) & rules.Keys()] = density.rows;
        }
      }
    }
    columns_.emplace(samples_, [&](catalog::ColumnId id) { return bytes_for_each_guessed_ * GuessedBytesOf(id); });
    fixed_ = PlanOf(situation.fixed);
    with_fixed_ = CostsOf(fixed_);
    proposed_ = orders_.Propose(situation.can_sort_by, [&](std::span<const double> shares) {
      double gain = 0;
      for (const auto& [sample, share] : std::views::enumerate(shares))
        gain += std::max(0.0, with_fixed_[sample] - Cost(sample, ShareWithCopy(sample, share)));
      return gain;
    });
  }

  Choice Choose() const {
    const Plan before = PlanOf(situation_.chosen);
    std::vector<Option> kept = before.copies;
    Thin(kept, plain_);
    Plan best = Around(kept, before.summaries);
    const Costs with_summaries = CostsOf({.summaries = best.summaries});
    std::set<std::vector<catalog::DefinitionId>> tried = {IdsOf(kept)};
    for (const auto& more :
         {BestCopies(kept, with_summaries), WithMoreCopies(kept, with_summaries, kPriceOfSummariesRoom)}) {
      if (!tried.insert(IdsOf(more)).second) continue;
      if (Plan plan = Around(more, before.summaries); Total(plan) < Total(best)) best = std::move(plan);
    }
    double built = 0;
    for (const Option& copy : kept)
      built = std::max(built, IndexOf(copy.definition) ? 0 : BuiltOf(copy.definition).share);
    if (!kept.empty()) {
      const double to_beat = std::lerp(kCostToChangePlans, kCostToStartAnew, built) * Total(best);
      Plan anew{BestCopies({}, with_summaries), best.summaries};
      if (Total(anew) < to_beat) anew = Around(anew.copies, before.summaries);
      if (Total(anew) < to_beat) best = std::move(anew);
    }

    const double present = Least(CostsOf(before, /*as_built=*/true), CostsOf(fixed_, /*as_built=*/true)).sum();
    Choice choice{.gain = 1 - (Least(CostsOf(best), with_fixed_).sum() / present)};
    for (const Option& copy : best.copies) choice.definitions.push_back(copy.definition);
    std::vector<Option> summaries;
    summaries.reserve(best.summaries.size());
    for (const SummaryPick& pick : best.summaries) {
      summaries.push_back({pick.definition ? *pick.definition : rules_.Define(pick.traits), 0, CostsOf({{}, {pick}}),
                           pick.burden.upkeep});
    }
    for (Costs now = CostsWith(best.copies); !summaries.empty();) {
      const auto yield = [&](const Option& one) { return Gain(one, now) / one.upkeep; };
      const auto next = std::ranges::max_element(summaries, {}, yield);
      choice.definitions.push_back(next->definition);
      choice.gains[catalog::IdOf(next->definition)] = yield(*next);
      now = Least(now, next->costs);
      summaries.erase(next);
    }
    choice.unseen = ShareUnseen();
    Definitions all = choice.definitions;
    all.append_range(situation_.fixed);
    choice.balances = BalancesOf(all);
    for (const Option& copy : best.copies) {
      const catalog::DefinitionId id = catalog::IdOf(copy.definition);
      const double spared = choice.balances[id].spares * Least(CostsOf(best), with_fixed_).sum();
      choice.gains[id] = spared / (IndexOf(copy.definition) ? copy.upkeep : kUpkeepOfCopyingAll * copy.size);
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
    const double spanned = one.weight * static_cast<double>(one.scan.rows);
    const double fetched = std::min(spanned * share, kRowsFetchedTogether * passing_rows_[sample]);
    return (one.weight * kFixedRows) + (spanned * (share + kShareOfFiles)) + (kCostOfFetching * fetched) +
           costs_of_passing_[sample];
  }
  // UseCopies reads a copy only if that halves the rows.
  double ShareWithCopy(size_t sample, double share) const {
    return 2 * share < own_shares_[sample] ? share : own_shares_[sample];
  }
  double SizeOf(double bytes) const { return bytes / situation_.bytes_for_each_row; }
  static double Gain(const Option& option, const Costs& now) { return now.sum() - Least(now, option.costs).sum(); }

  // Of a copy or an index.
  double PriceOf(double size, double upkeep = kUpkeepOfCopy, bool is_built = false) const {
    return market_.PriceOf({.burden = {1, size * situation_.bytes_for_each_row, upkeep}, .is_built = is_built});
  }
  double PriceOf(const Option& copy) const {
    return PriceOf(copy.size, copy.upkeep, BuiltOf(copy.definition).share > 0);
  }

  double ShareUnseen() const {
    std::vector<size_t> counts(samples_.size());
    for (const size_t kind : kinds_) ++counts[kind];
    double all = 1;
    double lone = 0;
    for (const auto& [sample, demand] : std::views::enumerate(demands_)) {
      const double stake = demand.ways.empty() ? 0 : std::max(0.0, plain_[sample] - demand.least_cost);
      all += stake;
      lone += counts[kinds_[sample]] == 1 ? stake : 0;
    }
    return lone / all;
  }

  Balances BalancesOf(const Definitions& definitions) const {
    std::vector<Costs> costs;
    Balances balances;
    for (const Definition& definition : definitions) {
      Plan own = PlanOf({definition});
      costs.push_back(CostsOf(own));
      for (SummaryPick& pick : own.summaries) pick.is_built = true;
      balances[catalog::IdOf(definition)].costs =
          own.copies.empty() ? market_.PriceOf(own.summaries[0])
                             : PriceOf(own.copies[0].size, own.copies[0].upkeep, /*is_built=*/true);
    }
    const auto cost_without = [&](const Costs* left_out) {
      Costs least = plain_;
      for (const Costs& own : costs) least = &own == left_out ? least : Least(least, own);
      return least.sum();
    };
    for (const double total = cost_without(nullptr);
         const auto& [definition, own] : std::views::zip(definitions, costs)) {
      Balance& balance = balances[catalog::IdOf(definition)];
      balance = {(cost_without(&own) / total) - 1, balance.costs / total};
    }
    return balances;
  }

  Costs Expected(const Costs& with_copies, const Costs& with_summaries) const {
    const double misses =
        std::clamp(kMissesOfOneSample / std::sqrt(static_cast<double>(samples_.size())), kFewestMisses, kMostMisses);
    return (misses * with_copies) + ((1 - misses) * Least(with_copies, with_summaries));
  }

  // The samples' costs and the prices.
  double Total(const Plan& plan) const {
    double total = Expected(CostsWith(plan.copies), CostsOf({.summaries = plan.summaries})).sum();
    for (const Option& copy : plan.copies) total += PriceOf(copy);
    for (const SummaryPick& pick : plan.summaries) total += market_.PriceOf(pick);
    return total;
  }

  Situation::Built BuiltOf(const Definition& definition) const {
    const auto known = situation_.built.find(catalog::IdOf(definition));
    return known != situation_.built.end() ? known->second : Situation::Built{.share = 0};
  }

  double GuessedBytesOf(catalog::ColumnId column) const {
    const auto known = situation_.guessed_bytes.find(column);
    return known != situation_.guessed_bytes.end() ? known->second : 1;
  }

  double GuessedBytesOf(const std::ranges::range auto& columns) const {
    double bytes = 0;
    for (const catalog::pb::Column& column : columns) bytes += GuessedBytesOf(column.id());
    return bytes;
  }

  double SizeOfCopy(const Definition& copy) const {
    const auto [density, share] = BuiltOf(copy);
    return situation_.shares_in_latest[std::min(sql::SpecOfCopy(copy).halvings(), kMostHalvings)] *
           SizeOf(share > 0 ? density.bytes
                            : kBytesOfPosition + (bytes_for_each_guessed_ * GuessedBytesOf(copy.columns())));
  }

  // With a copy of all its columns.
  Costs CostsWithCopy(const sql::pb::CopySpec& spec) const {
    const std::vector<double> shares = orders_.SharesRead({std::from_range, spec.order()});
    Costs costs(samples_.size());
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      const double covered = sample.shares_in_latest[std::min(spec.halvings(), kMostHalvings)];
      costs[index] = std::lerp(plain_[index], Cost(index, ShareWithCopy(index, shares[index])), covered);
    }
    return costs;
  }

  Option OptionOf(const Definition& copy) const {
    Option option{copy, SizeOfCopy(copy), CostsWithCopy(sql::SpecOfCopy(copy))};
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      if (!std::ranges::includes(copy.columns(), sample.scan.columns, {}, &catalog::pb::Column::id))
        option.costs[index] = plain_[index];
    }
    return option;
  }

  static std::vector<catalog::DefinitionId> IdsOf(const std::vector<Option>& options) {
    return {std::from_range,
            options | std::views::transform(&Option::definition) | std::views::transform(catalog::IdOf)};
  }

  const Situation::Index* IndexOf(const Definition& definition) const {
    const auto found = std::ranges::find(situation_.indexes, catalog::IdOf(definition),
                                         [](const Situation::Index& index) { return catalog::IdOf(index.definition); });
    return found != situation_.indexes.end() ? &*found : nullptr;
  }

  Option OptionOf(const Situation::Index& index) const {
    const auto [density, share] = BuiltOf(index.definition);
    Option option{index.definition, SizeOf((share > 0 ? density : index.density).bytes), plain_,
                  1 + (kUpkeepOfCellForEachRow * index.density.rows)};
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
      all.read_rows += own.read_rows;
      all.passing_rows += own.passing_rows;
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
    Thin(copies, CostsOf(plan));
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

  // Adds the copies and indexes that gain the most beside the summaries, while they repay their price and their room.
  std::vector<Option> WithMoreCopies(std::vector<Option> copies, const Costs& with_summaries,
                                     double price_of_room) const {
    price_of_room *= market_.unit_of_price;
    while (copies.size() < kMostCopies) {
      const Costs now = CostsWith(copies);
      const auto gains_of = [&](const Costs& costs) -> Costs {
        return Expected(now, with_summaries) - Expected(Least(now, costs), with_summaries);
      };
      const double room = RoomBeside(copies);
      std::vector<Option> offers = Copies(gains_of, room - kRoomForSummaries, price_of_room);
      for (const Situation::Index& index : situation_.indexes) offers.push_back(OptionOf(index));
      const Costs with_all = Least(now, with_summaries);
      std::pair<double, const Option*> best;
      for (const Option& offer : offers) {
        const size_t served = Costs(now[kLeastSpeedUp * offer.costs < with_all]).size();
        if (offer.size > room || served < kFewestSamplesServed) continue;
        const double worth = gains_of(offer.costs).sum() - PriceOf(offer) - (price_of_room * offer.size);
        if (worth > best.first) best = {worth, &offer};
      }
      if (best.second == nullptr) break;
      copies.push_back(*best.second);
    }
    return copies;
  }

  std::vector<Option> BestCopies(const std::vector<Option>& kept, const Costs& with_summaries) const {
    std::pair<double, std::vector<Option>> best = {HUGE_VAL, kept};
    for (const double price_of_room : kPricesOfRoom) {
      std::vector<Option> copies = WithMoreCopies(kept, with_summaries, price_of_room);
      if (price_of_room > kPricesOfRoom[0])
        copies = WithMoreCopies(std::move(copies), with_summaries, kPricesOfRoom[0]);
      if (copies.size() == kept.size()) break;
      double total = Expected(CostsWith(copies), with_summaries).sum();
      for (const Option& copy : copies) total += PriceOf(copy);
      if (total < best.first) best = {total, std::move(copies)};
    }
    return std::move(best.second);
  }

  // Drops what the others have made idle, and the least worthy while they are over the budget.
  void Thin(std::vector<Option>& copies, const Costs& with_summaries) const {
    const auto cost_without = [&](const Option* left_out) {
      Costs costs = with_fixed_;
      for (const Option& copy : copies) costs = &copy == left_out ? costs : Least(costs, copy.costs);
      return Expected(costs, with_summaries).sum();
    };
    while (!copies.empty()) {
      const double cost = cost_without(nullptr);
      const auto worth = [&](const Option& copy) { return (cost_without(&copy) - cost) / PriceOf(copy); };
      const auto least = std::ranges::min_element(copies, {}, worth);
      if (worth(*least) > 1 && RoomBeside(copies) >= 0) return;
      copies.erase(least);
    }
  }

  // One for each order and each share of the table, with the columns that repay their bytes. `gains_of` tells what the
  // samples would gain if they had the given costs.
  std::vector<Option> Copies(const auto& gains_of, double room, double price_of_room) const {
    const double price = price_of_room + PriceOf(1) - PriceOf(0);
    std::vector<Option> options;
    for (const auto& [order, halvings] :
         std::views::cartesian_product(proposed_, std::views::iota(0U, kMostHalvings + 1))) {
      if (situation_.shares_in_latest[halvings] >= 2 * kEvenShares[halvings]) continue;
      sql::pb::CopySpec spec;
      spec.mutable_order()->Assign(order.begin(), order.end());
      spec.set_halvings(halvings);
      const Costs gains = gains_of(CostsWithCopy(spec));
      if (gains.sum() <= PriceOf(0)) continue;
      const double size_of_byte = SizeOf(situation_.shares_in_latest[halvings]);
      std::set<catalog::ColumnId> columns =
          columns_->Best({&gains[0], gains.size()}, price * size_of_byte, (room / size_of_byte) - kBytesOfPosition);
      if (columns.empty()) continue;
      columns.insert_range(order | std::views::transform(&Attribute::column_id));
      options.push_back(OptionOf(
          catalog::DefineDerived(Definition::SORTED_COPY, situation_.table, columns, spec.SerializeAsString())));
    }
    return options;
  }

  const Situation& situation_;
  SummaryRules& rules_;
  const std::span<const Sample> samples_;
  const CopyOrders orders_{samples_};
  std::vector<CopyOrders::Order> proposed_;
  double bytes_for_each_guessed_ = situation_.bytes_for_each_row / GuessedBytesOf(situation_.table.columns);
  // These six are for each sample.
  Costs plain_;                     // With the table alone.
  std::vector<double> own_shares_;  // That the table's order leaves it to read.
  std::vector<double> passing_rows_;
  std::vector<double> costs_of_passing_;
  std::vector<Demand> demands_;  // Without their `cost`.
  std::vector<size_t> kinds_;    // Those with the same ways have the same.
  SummaryMarket market_{.rules = rules_, .bytes_for_each_row = situation_.bytes_for_each_row};
  std::optional<CopyColumns> columns_;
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

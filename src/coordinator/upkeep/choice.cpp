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
using Reading = CopyOrders::Reading;
using sql::pb::Attribute;
// For each sample and the queries that it stands for. The unit is about a nanosecond.
using Costs = std::valarray<double>;

// Sizes are shares of the table's.
constexpr double kRoomForSummaries = 0.05;
constexpr size_t kMostCopies = 8;
constexpr double kAmpleRoomForSummaries = 0.12;
// A copy must repay the room that it takes. The price that fills the budget best is not known, so it falls step by
// step. For the table's size it begins at this multiple of the samples' cost, and ends at so many units of price.
constexpr double kFirstPriceOfRoom = 3;
constexpr double kFallOfPrice = 1.5;
constexpr double kLastPriceOfRoom = 0.5;
// Some queries that summaries seem to serve will miss them, since they ask what no sample did. Copies do not fail so.
// That share is taken to be this over the root of the number of samples.
constexpr double kMissesOfOneSample = 5;
constexpr double kFewestMisses = 0.12;  // Summaries also fall behind writes.
constexpr double kMostMisses = 0.3;
// Of the rows that a query spans: the cost of opening their files. A summary has fewer.
constexpr double kShareOfFiles = 0.004;
constexpr double kShareOfFilesOfCells = 0.002;
// Rows that are not one piece of each file or part are read by their files' owners, and each of those opens the plan
// and joins the small tables again.
constexpr double kCostOfFurtherOwner = 800'000;
constexpr double kRowsForEachOwner = 2e6;
constexpr double kMostFurtherOwners = 7;
// A filter compares a row's value, or else looks its key up among more than the processor's nearer caches hold.
constexpr double kCostOfComparing = 0.35;
constexpr double kCostOfLookingUp = 1.1;
constexpr uint64_t kMostKeysCompared = 4096;
// A row that passes is joined and aggregated. A cell has more and wider measures.
constexpr double kCostOfPassing = 3;
constexpr double kCostOfPassingCell = 5;
// Its other columns come from memory or the disk with those of so many neighbours, at this cost for each of them. So a
// filter that passes a few scattered rows in a hundred spares little.
constexpr double kRowsFetchedTogether = 64;
constexpr double kCostOfFetching = 0.8;
// Cells are read by the row group too, and the latest rows beside them.
constexpr double kRowsOfSummary = 60'000;
// If each sought value has one value of the table's sort key.
constexpr double kShareLeftByIndex = 0.05;
constexpr double kShareOfFewFiles = 0.1;
// Prices are shares of what the samples cost at the least, and of this share of what they cost on the table alone. So
// they grow with the table, as building does, but a few queries that nothing serves do not raise them much.
constexpr double kShareOfPlainInPrices = 0.01;
// Building and upkeep take a share of the cores that grows with the rows for each thread, and the queries then lose
// that share. At so many rows, a unit of the price of upkeep gains the whole cost of what no layout can spare.
constexpr double kRowsOfThreadForUnit = 40e6;
constexpr double kMostUnitsForRows = 2;
// As Burden::upkeep.
constexpr double kUpkeepOfCopy = 2.5;
constexpr double kUpkeepOfCopyingAll = 50;  // For as many bytes as the table has.
// Other copies in the place of built ones must leave at most the first share of the cost. The second holds while those
// are not built yet, and keeps each choice from beginning them again.
constexpr double kCostToStartAnew = 0.85;
constexpr double kCostToChangePlans = 0.96;
// The best of many changes seems to gain a few hundredths by the samples' chance alone. So a layout that is built
// changes only to spare this share of the cost, or less in a table that is small enough to make that cheap.
constexpr double kLeastGainOfChange = 0.04;
constexpr double kRowsOfThreadForDearChange = 10e6;
// While there are fewer, a choice knows clearly more than the one before.
constexpr double kSamplesOfRest = 6000;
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

// The filter that passes the fewest rows is applied first, and so to all of them.
double CostOfTesting(const sql::ScanNeed& scan) {
  const auto first = std::ranges::min_element(scan.filters, {}, &sql::ScanNeed::Filter::share);
  const bool looks_up = first != scan.filters.end() && !first->keys.empty() && first->keys[0] > kMostKeysCompared;
  return looks_up ? kCostOfLookingUp : kCostOfComparing;
}

class Chooser {
 public:
  Chooser(const Situation& situation, SummaryRules& rules)
      : situation_(situation), rules_(rules), samples_(situation.samples), plain_(samples_.size()) {
    Attribute own_order;
    if (!situation.table.options.cluster_by().empty()) own_order.set_column_id(situation.table.options.cluster_by(0));
    own_readings_ = orders_.ReadingsIn({own_order});
    std::map<std::string, size_t> numbers;
    double unavoidable = 0;
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      const double rows = sample.weight * static_cast<double>(sample.scan.rows);
      const double passing = rows * SharePassing(sample.scan, situation.table.options.period().column_id());
      const double share = own_readings_[index].share;
      passing_rows_.push_back(passing);
      costs_of_testing_.push_back(CostOfTesting(sample.scan));
      costs_of_passing_.push_back(passing *
                                  (kCostOfPassing + (sample.summary ? rules.CostOfCounting(*sample.summary) : 0)));
      plain_[index] = Cost(index, own_readings_[index]);
      Demand& demand = demands_.emplace_back(sample.summary ? rules.WaysFor(sample) : std::vector<Wish>(), 1);
      demand.least_cost = (sample.weight * (kFixedRows + kRowsOfSummary)) + (rows * kShareOfFilesOfCells);
      demand.cost_of_cells = (rows * share) + (passing * kCostOfPassingCell);
      demand.read_rows = rows * share;
      demand.passing_rows = passing;
      const auto bytes = std::as_bytes(std::span(demand.ways));
      kinds_.push_back(numbers.try_emplace({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, numbers.size())
                           .first->second);
      market_.unit_of_price += demand.least_cost + (kShareOfPlainInPrices * plain_[index]);
      unavoidable += demand.ways.empty() ? Cost(index, {passing / (rows + 1), true}) : demand.least_cost;
    }
    market_.surcharge_on_upkeep =
        unavoidable * std::min(situation.rows_for_each_thread / kRowsOfThreadForUnit, kMostUnitsForRows);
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
    const auto orders = orders_.Propose(situation.can_sort_by, [&](const CopyOrders::Readings& readings) {
      double gain = 0;
      for (const auto& [sample, reading] : std::views::enumerate(readings))
        gain += std::max(0.0, with_fixed_[sample] - CostWithCopy(sample, reading));
      return gain;
    });
    for (const auto& [order, halvings] :
         std::views::cartesian_product(orders, std::views::iota(0U, kMostHalvings + 1))) {
      if (situation.shares_in_latest[halvings] >= 2 * kEvenShares[halvings]) continue;
      sql::pb::CopySpec spec;
      spec.mutable_order()->Assign(order.begin(), order.end());
      spec.set_halvings(halvings);
      if (Option all{.costs = CostsWithCopy(spec)}; Gain(all, with_fixed_) > PriceOf(0))
        proposed_.emplace_back(std::move(spec), std::move(all.costs));
    }
  }

  Choice Choose() const {
    const Plan before = PlanOf(situation_.chosen);
    std::vector<Option> kept = before.copies;
    Thin(kept, plain_);
    Plan best = Around(kept, before.summaries);
    std::set<std::set<catalog::DefinitionId>> tried = {IdsOf(kept)};
    const Proposals more = CopiesBeside(kept, best.summaries);
    for (const std::vector<Option>& copies : {more.best, more.modest}) {
      if (!tried.insert(IdsOf(copies)).second) continue;
      if (Plan plan = Around(copies, before.summaries); Total(plan) < Total(best)) best = std::move(plan);
    }
    double built = 0;
    for (const Option& copy : kept)
      built = std::max(built, IndexOf(copy.definition) ? 0 : BuiltOf(copy.definition).share);
    // The summaries that had all the room to themselves may have hidden what copies can spare.
    if (!kept.empty() || !best.copies.empty()) {
      const double to_beat = (kept.empty() ? 1 : std::lerp(kCostToChangePlans, kCostToStartAnew, built)) * Total(best);
      Plan anew{CopiesBeside({}, best.summaries).best, best.summaries};
      if (Total(anew) < to_beat) anew = Around(anew.copies, before.summaries);
      if (Total(anew) < to_beat) best = std::move(anew);
    }
    Plan same = Around(kept, before.summaries, ThinSummaries);
    if (Total(same) < Total(best) + PriceOfChange(Least(CostsOf(same), with_fixed_).sum())) best = std::move(same);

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
    choice.bytes_for_each_guessed = bytes_for_each_guessed_;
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

  struct Proposals {
    std::vector<Option> best;
    std::vector<Option> modest;  // The best of those that leave ample room to summaries.
  };

  double Cost(size_t sample, Reading reading) const {
    const Sample& one = samples_[sample];
    const auto [share, is_one_piece] = reading;
    const double further_owners =
        is_one_piece ? 0 : std::min(static_cast<double>(one.scan.rows) / kRowsForEachOwner, kMostFurtherOwners);
    const double spanned = one.weight * static_cast<double>(one.scan.rows);
    const double fetched = std::min(spanned * share, kRowsFetchedTogether * passing_rows_[sample]);
    return (one.weight * (kFixedRows + (further_owners * kCostOfFurtherOwner))) +
           (spanned * ((share * costs_of_testing_[sample]) + kShareOfFiles)) + (kCostOfFetching * fetched) +
           costs_of_passing_[sample];
  }
  // UseCopies reads a copy only if that halves the rows.
  double CostWithCopy(size_t sample, Reading reading) const {
    return 2 * reading.share < own_readings_[sample].share ? Cost(sample, reading) : plain_[sample];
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

  // What any change must gain, beyond the prices, on a layout that costs this.
  double PriceOfChange(double cost) const {
    const auto is_built = [&](const Definition& old) { return BuiltOf(old).share > 0; };
    if (situation_.chosen.empty() || !std::ranges::all_of(situation_.chosen, is_built)) return 0;
    return kLeastGainOfChange * cost * std::min(1.0, situation_.rows_for_each_thread / kRowsOfThreadForDearChange) *
           std::min(1.0, static_cast<double>(samples_.size()) / kSamplesOfRest);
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
    const CopyOrders::Readings readings = orders_.ReadingsIn({std::from_range, spec.order()});
    Costs costs(samples_.size());
    for (const auto& [index, sample] : std::views::enumerate(samples_)) {
      const double covered = sample.shares_in_latest[std::min(spec.halvings(), kMostHalvings)];
      costs[index] = std::lerp(plain_[index], CostWithCopy(index, readings[index]), covered);
    }
    return costs;
  }

  Option OptionOf(const Definition& copy, const Costs& with_all_columns) const {
    Option option{copy, SizeOfCopy(copy), with_all_columns};
    const auto has_columns = columns_->AreAmong(copy.columns() | std::views::transform(&catalog::pb::Column::id) |
                                                std::ranges::to<std::set>());
    for (const auto& [index, is_served] : std::views::enumerate(has_columns)) {
      if (!is_served) option.costs[index] = plain_[index];
    }
    return option;
  }

  static std::set<catalog::DefinitionId> IdsOf(const std::vector<Option>& options) {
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
    // It keeps only extremes, and those of a value that lies under several sort keys enclose most of the others.
    const double left = std::lerp(1, kShareLeftByIndex, rules_.ShareLyingTogether(index.column));
    for (const auto& [number, sample] : std::views::enumerate(samples_)) {
      if (std::ranges::none_of(sample.scan.filters, seeks)) continue;
      // Asking the index is a query of its own.
      option.costs[number] =
          std::min(plain_[number], Cost(number, {left, left < kShareOfFewFiles}) + sample.weight * kFixedRows);
    }
    return option;
  }

  Plan PlanOf(const Definitions& definitions) const {
    Plan plan;
    for (const Definition& definition : definitions) {
      if (const auto* index = IndexOf(definition); index || definition.kind() == Definition::SORTED_COPY) {
        plan.copies.push_back(index ? OptionOf(*index)
                                    : OptionOf(definition, CostsWithCopy(sql::SpecOfCopy(definition))));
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
      base[sample] = std::lerp(Cost(sample, {}), plain_[sample], situation_.share_sorted);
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
  Plan Around(std::vector<Option> copies, std::vector<SummaryPick> summaries,
              decltype(ImproveSummaries) search = ImproveSummaries) const {
    const std::vector<Demand> demands = DemandsAt(CostsWith(copies));
    SummaryMarket market = market_;
    market.demands = demands;
    market.room = std::max(RoomBeside(copies), 0.0);
    Plan plan{.summaries = search(market, std::move(summaries))};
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

  // The copy or index that gains the most beside the others and the summaries, if it repays its price and its room.
  std::optional<Option> BestBeside(const std::vector<Option>& others, const Costs& with_summaries,
                                   double price_of_room) const {
    const Costs now = CostsWith(others);
    const Costs expected = Expected(now, with_summaries);
    const auto gains_of = [&](const Costs& costs) -> Costs {
      return expected - Expected(Least(now, costs), with_summaries);
    };
    const double room = RoomBeside(others);
    std::vector<Option> offers = Copies(gains_of, room - kRoomForSummaries, price_of_room);
    for (const Situation::Index& index : situation_.indexes) offers.push_back(OptionOf(index));
    const Costs with_all = Least(now, with_summaries);
    std::pair<double, std::optional<Option>> best;
    for (const Option& offer : offers) {
      const size_t served = Costs(now[kLeastSpeedUp * offer.costs < with_all]).size();
      if (offer.size > room || served < kFewestSamplesServed) continue;
      const double worth = gains_of(offer.costs).sum() - PriceOf(offer) - (price_of_room * offer.size);
      if (worth > best.first) best = {worth, offer};
    }
    return std::move(best.second);
  }

  // At each price of room, every new copy is chosen again beside the others. So a copy grows by rows and columns as
  // room gets cheaper, where adding alone would give the same users a second one.
  Proposals CopiesBeside(const std::vector<Option>& kept, const std::vector<SummaryPick>& summaries) const {
    const Costs with_summaries = CostsOf({.summaries = summaries});
    const auto total_of = [&](const std::vector<Option>& copies) {
      double total = Expected(CostsWith(copies), with_summaries).sum();
      for (const Option& copy : copies) total += PriceOf(copy);
      return total;
    };
    Proposals proposals{kept, kept};
    std::vector<Option> copies = kept;
    const double last_price = kLastPriceOfRoom * market_.unit_of_price;
    for (double price = kFallOfPrice * kFirstPriceOfRoom * total_of(kept); price > last_price;) {
      price = std::max(price / kFallOfPrice, last_price);
      for (size_t left = copies.size() - kept.size(); left > 0; --left) {
        copies.erase(copies.begin() + std::ssize(kept));
        if (auto again = BestBeside(copies, with_summaries, price)) copies.push_back(*std::move(again));
      }
      while (copies.size() < kMostCopies) {
        auto further = BestBeside(copies, with_summaries, price);
        if (!further) break;
        copies.push_back(*std::move(further));
      }
      if (total_of(copies) >= total_of(proposals.best)) continue;
      proposals.best = copies;
      if (RoomBeside(copies) >= kAmpleRoomForSummaries) proposals.modest = copies;
    }
    return proposals;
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
    for (const auto& [spec, costs] : proposed_) {
      const Costs gains = gains_of(costs);
      const double size_of_byte = SizeOf(situation_.shares_in_latest[spec.halvings()]);
      if (gains.sum() <= PriceOf(0) + (price * size_of_byte * kBytesOfPosition)) continue;
      const auto keys = spec.order() | std::views::transform(&Attribute::column_id);
      const std::set<catalog::ColumnId> columns =
          columns_->Best({std::from_range, keys}, {&gains[0], gains.size()}, price * size_of_byte,
                         (room / size_of_byte) - kBytesOfPosition);
      options.push_back(OptionOf(
          catalog::DefineDerived(Definition::SORTED_COPY, situation_.table, columns, spec.SerializeAsString()), costs));
    }
    return options;
  }

  const Situation& situation_;
  SummaryRules& rules_;
  const std::span<const Sample> samples_;
  const CopyOrders orders_{samples_};
  std::vector<std::pair<sql::pb::CopySpec, Costs>> proposed_;  // The costs are those with all columns.
  double bytes_for_each_guessed_ = situation_.bytes_for_each_guessed.value_or(situation_.bytes_for_each_row /
                                                                              GuessedBytesOf(situation_.table.columns));
  // These seven are for each sample.
  Costs plain_;                        // With the table alone.
  CopyOrders::Readings own_readings_;  // In the table's order.
  std::vector<double> passing_rows_;
  std::vector<double> costs_of_testing_;  // Of one row.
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
  return situation.samples.empty() ? Choice() : Chooser(situation, rules).Choose();
}

}  // namespace varve::coordinator

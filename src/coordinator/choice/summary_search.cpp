#include "coordinator/choice/summary_search.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <unordered_map>

namespace varve::coordinator {
namespace {

using Care = SummaryRules::Care;

// These are shares of SummaryMarket::unit_of_price, for a tiny and plain summary. Building is spread over ten minutes.
// A summary that is built has paid that, which keeps the choice from flapping.
constexpr double kPriceOfUpkeep = 0.009;
constexpr double kPriceOfBuilding = 0.015;
// Its building may have begun.
constexpr double kUnpaidOnceChosen = 0.3;
// The same two for as many bytes as the table has.
constexpr double kPriceOfKeepingBytes = 0.35;
constexpr double kPriceOfWritingBytes = 0.7;
// A gain counts for so many of its standard errors less. So one or two samples never give a summary a key.
constexpr double kErrorsOfDoubt = 1.5;
constexpr double kWorthOfTwin = 0.005;
// A measure that many queries use will also be asked for with keys that no sample has combined it with.
constexpr double kHopeForServed = 0.01;
// Users set any filter on any tile, but samples show few of those pairs. So a summary of at most so many cells for each
// row takes a usual filter's key, in the hope of this share of what it would gain if filters and tiles were
// independent.
constexpr double kMostCellsForHope = 0.01;
constexpr double kHopeForFilter = 0.5;
constexpr size_t kMostSummaries = 32;
// In each round, new bytes cost so much more: this multiple of the demands' present cost for the table's size. So the
// room goes first to what spares the most for each byte.
constexpr std::array kScarcities = {6.0, 1.5, 0.0, 0.0};
// Each step guesses at so many ways to go on, and estimates the best of those.
constexpr size_t kGuessesOfStep = 160;
constexpr size_t kEstimatesOfStep = 4;

using Costs = std::vector<double>;  // For each demand.

struct Offer {
  SummaryPick pick;
  Costs costs;
  double gain = 0;
  double worth = 0;  // The gain less the price.
};

class Search {
 public:
  Search(const SummaryMarket& market, std::vector<SummaryPick> picks)
      : market_(market), rules_(market.rules), keys_(rules_.Keys()) {
    std::unordered_map<Traits, size_t> numbers;
    for (const Demand& demand : market.demands) {
      auto& own = measures_of_ways_.emplace_back();
      for (const Wish& way : demand.ways) {
        const auto [number, is_new] = numbers.try_emplace(way.needed & ~keys_, measures_.size());
        if (is_new) measures_.push_back(number->first);
        own.push_back(number->second);
      }
    }
    for (SummaryPick& pick : picks) held_.push_back(Assess(std::move(pick), CostsWithout({})));
    Thin();
  }

  std::vector<SummaryPick> Held() const { return {std::from_range, held_ | std::views::transform(&Offer::pick)}; }

  std::vector<SummaryPick> Run() && {
    for (const double scarcity : kScarcities) {
      price_of_room_ = scarcity * std::ranges::fold_left(CostsWithout({}), 0.0, std::plus());
      bool has_changed = false;
      while (held_.size() < kMostSummaries && Replace({}, {})) has_changed = true;
      for (size_t place = 0; place < held_.size(); ++place)
        has_changed |= Replace({place}, held_[place].pick.traits & keys_) || Replace({place}, {});
      while (Merge()) has_changed = true;
      if (scarcity > 0) continue;
      Thin();
      if (!has_changed) break;
    }
    return Held();
  }

 private:
  using Places = std::vector<size_t>;  // In `held_`, ascending.

  double SizeOf(const SummaryPick& pick) const { return pick.burden.bytes / market_.bytes_for_each_row; }

  double PriceOf(const SummaryPick& pick) const {
    return market_.PriceOf(pick) + (pick.definition ? 0 : price_of_room_ * SizeOf(pick));
  }

  double RoomWithout(const Places& left_out) const {
    double room = market_.room;
    for (const auto& [place, offer] : std::views::enumerate(held_))
      room -= std::ranges::contains(left_out, place) ? 0 : SizeOf(offer.pick);
    return room;
  }

  Costs CostsWithout(const Places& left_out) const {
    Costs costs(std::from_range, market_.demands | std::views::transform(&Demand::cost));
    for (const auto& [place, offer] : std::views::enumerate(held_)) {
      if (std::ranges::contains(left_out, place)) continue;
      for (size_t demand = 0; demand < costs.size(); ++demand)
        costs[demand] = std::min(costs[demand], offer.costs[demand]);
    }
    return costs;
  }

  // What these are worth together, where the others leave the costs `without`.
  double WorthOf(const Places& places, const Costs& without) const {
    double worth = 0;
    for (size_t demand = 0; demand < without.size(); ++demand) {
      double least = without[demand];
      for (const size_t place : places) least = std::min(least, held_[place].costs[demand]);
      worth += without[demand] - least;
    }
    for (const size_t place : places) worth -= PriceOf(held_[place].pick);
    return worth;
  }

  // Of what `after` gains on `before`.
  double DoubtOf(const Costs& before, const Costs& after) const {
    double variance = 0;
    for (const auto& [demand, was, is] : std::views::zip(market_.demands, before, after))
      variance += is < was ? (was - is) * (was - is) / static_cast<double>(demand.samples) : 0;
    return kErrorsOfDoubt * std::sqrt(variance);
  }

  static Costs Least(Costs costs, const Costs& others) {
    for (const auto& [cost, other] : std::views::zip(costs, others)) cost = std::min(cost, other);
    return costs;
  }

  Offer Assess(SummaryPick pick, const Costs& now) const {
    Offer offer{std::move(pick)};
    for (const auto& [demand, cost] : std::views::zip(market_.demands, now))
      offer.gain += std::max(0.0, cost - offer.costs.emplace_back(market_.CostWith(demand, offer.pick)));
    offer.worth = offer.gain - PriceOf(offer.pick);
    return offer;
  }

  // Gives these keys the measures that repay their price, and returns about what that is worth. `error` is the factor
  // by which cells are known to differ from their guess.
  std::pair<Traits, double> WithMeasures(const Traits& keys, const Costs& now, Care care, double error = 1) const {
    const auto price_of = [&](const Traits& traits) {
      Burden burden = market_.BurdenOf(traits, care);
      burden.bytes *= error;
      return PriceOf({.burden = burden});
    };
    const double cells = error * market_.BurdenOf(keys, care).cells;
    if (cells > kMostCellsForEachRow) return {keys, -HUGE_VAL};
    const Traits lacking = keys_ & ~keys;
    struct Stake {
      double hope = 0;  // The gain, and a part of what other summaries gain already.
      double gain = 0;
      size_t measures = 0;
    };
    std::vector<Stake> stakes(measures_.size());
    std::unordered_map<Traits, double> members = {{{}, 0}};
    for (const auto& [demand, numbers, cost] : std::views::zip(market_.demands, measures_of_ways_, now)) {
      std::pair<double, size_t> best = {demand.cost, 0};
      for (const auto& [way, number] : std::views::zip(demand.ways, numbers)) {
        if ((way.needed & lacking).any() || (way.spoilers & keys).any()) continue;
        const auto [known, is_new] = members.try_emplace(way.members);
        if (is_new) known->second = rules_.MembersOf(keys, way.members, care);
        best = std::min(best, {demand.CostAt(way, cells, known->second), number});
      }
      const double gain = std::max(0.0, cost - best.first);
      Stake& stake = stakes[best.second];
      stake = {stake.hope + std::lerp(gain, demand.cost - best.first, kHopeForServed), stake.gain + gain, best.second};
    }
    std::erase_if(stakes, [](const Stake& stake) { return stake.hope <= 0; });
    std::ranges::sort(stakes, std::greater(), &Stake::hope);
    Traits traits = keys;
    double price = price_of(keys);
    double gained = 0;
    for (const Stake& stake : stakes) {
      const Traits more = traits | measures_[stake.measures];
      const double higher = more == traits ? price : price_of(more);
      if (stake.hope <= higher - price) continue;
      std::tie(traits, price) = std::pair(more, higher);
      gained += stake.gain;
    }
    return {traits, gained > 0 ? gained - price : -HUGE_VAL};
  }

  std::optional<Offer> OfferWith(const Traits& keys, const Costs& now, double room) const {
    const auto [traits, worth] = WithMeasures(keys, now, Care::kEstimate);
    const SummaryPick pick{traits, market_.BurdenOf(traits, Care::kEstimate)};
    return worth == -HUGE_VAL || SizeOf(pick) > room ? std::nullopt : std::optional(Assess(pick, now));
  }

  // Returns the most promising supersets of the keys, of those that would serve a dear demand.
  std::vector<Traits> StepsFrom(const Traits& keys, const Costs& now, const Costs& left) const {
    std::unordered_map<Traits, double> stakes;
    for (const auto& [demand, cost] : std::views::zip(market_.demands, left)) {
      for (const Wish& way : demand.ways) {
        const Traits wider = keys | (way.needed & keys_);
        if ((way.spoilers & wider).none()) stakes[wider] += std::max(0.0, cost - demand.least_cost);
      }
    }
    for (const Traits& whole : rules_.WholeColumnsOf(keys)) stakes[keys | (whole & keys_)] = HUGE_VAL;
    if (keys.any()) stakes.erase(keys);
    std::vector<std::pair<Traits, double>> steps(std::from_range, stakes);
    const auto keep_best = [&](size_t most) {
      std::ranges::stable_sort(steps, std::greater(), &std::pair<Traits, double>::second);
      steps.resize(std::min(steps.size(), most));
    };
    const double error = market_.BurdenOf(keys, Care::kEstimate).cells / market_.BurdenOf(keys, Care::kGuess).cells;
    std::erase_if(steps, [&](const auto& step) {
      return step.second <= 0 || error * market_.BurdenOf(step.first, Care::kGuess).cells > 2 * kMostCellsForEachRow;
    });
    keep_best(kGuessesOfStep);
    // Guesses err towards too many cells.
    for (auto& [wider, worth] : steps) worth = WithMeasures(wider, now, Care::kGuess, error / 2).second;
    keep_best(kEstimatesOfStep);
    return {std::from_range, steps | std::views::keys};
  }

  // Adds keys to `start` for as long as each step surely gains. The first step need not repay a summary's price.
  std::optional<Offer> Grow(const Traits& start, const Costs& now, double room) const {
    std::optional<Offer> grown = start.any() ? OfferWith(start, now, room) : std::nullopt;
    for (Traits keys = start;; keys = grown->pick.traits & keys_) {
      const Costs left = grown ? Least(now, grown->costs) : now;
      double to_beat = grown ? grown->worth : -HUGE_VAL;
      std::optional<Offer> best;
      for (const Traits& wider : StepsFrom(keys, now, left)) {
        std::optional<Offer> offer = OfferWith(wider, now, room);
        const double sure_worth = offer ? offer->worth - DoubtOf(left, offer->costs) : -HUGE_VAL;
        if (sure_worth <= to_beat) continue;
        to_beat = sure_worth;
        best = std::move(offer);
      }
      if (!best) break;
      grown = std::move(best);
    }
    if (!grown) return std::nullopt;
    // Other tools will spell the same filter with a twin, though no sample has yet.
    for (const Traits& twin : rules_.TwinsOf(grown->pick.traits & keys_)) {
      std::optional<Offer> twinned = OfferWith((grown->pick.traits | twin) & keys_, now, room);
      if (twinned && twinned->worth > grown->worth - (kWorthOfTwin * market_.unit_of_price)) grown = std::move(twinned);
    }
    return WithUsualFilters(*std::move(grown), now, room);
  }

  Offer WithUsualFilters(Offer offer, const Costs& now, double room) const {
    for (const auto& [filter, share] : usual_filters_) {
      const Traits keys = (offer.pick.traits | filter) & keys_;
      if (keys == (offer.pick.traits & keys_) || offer.pick.burden.cells > kMostCellsForHope ||
          market_.BurdenOf(keys, Care::kEstimate).cells > kMostCellsForHope)
        continue;
      std::optional<Offer> wider = OfferWith(keys, now, room);
      if (wider && wider->worth > offer.worth - (kHopeForFilter * share * offer.gain)) offer = *std::move(wider);
    }
    return offer;
  }

  // Puts a summary that grows from these keys in the place of those, if that surely gains.
  bool Replace(const Places& places, const Traits& keys) {
    const Costs without = CostsWithout(places);
    std::optional<Offer> offer = Grow(keys, without, RoomWithout(places));
    if (!offer) return false;
    // The margin ends the search.
    const double margin = places.empty() ? 0 : kPriceOfBuilding * market_.unit_of_price / 4;
    if (offer->worth - DoubtOf(CostsWithout({}), offer->costs) <= WorthOf(places, without) + margin) return false;
    for (const size_t place : places | std::views::drop(1) | std::views::reverse)
      held_.erase(held_.begin() + static_cast<ptrdiff_t>(place));
    (places.empty() ? held_.emplace_back() : held_[places[0]]) = *std::move(offer);
    return true;
  }

  bool Merge() {
    const auto keys_of = [&](const Places& pair) {
      return (held_[pair[0]].pick.traits | held_[pair[1]].pick.traits) & keys_;
    };
    std::vector<std::pair<double, Places>> pairs;
    for (size_t second = 0; second < held_.size(); ++second) {
      for (size_t first = 0; first < second; ++first) {
        const Places pair = {first, second};
        const SummaryPick& finer = std::ranges::max(held_[first].pick, held_[second].pick, {},
                                                    [](const SummaryPick& pick) { return pick.burden.cells; });
        const double error = finer.burden.cells / market_.BurdenOf(finer.traits, Care::kGuess).cells;
        const Costs without = CostsWithout(pair);
        const double gain = WithMeasures(keys_of(pair), without, Care::kGuess, error).second - WorthOf(pair, without);
        if (gain > 0) pairs.emplace_back(gain, pair);
      }
    }
    std::ranges::sort(pairs, std::greater());
    return std::ranges::any_of(pairs | std::views::take(kEstimatesOfStep) | std::views::values,
                               [&](const Places& pair) { return Replace(pair, keys_of(pair)); });
  }

  void Thin() {
    while (!held_.empty()) {
      const bool has_room = RoomWithout({}) >= 0;
      const auto worth = [&](size_t place) {
        const double own = WorthOf({place}, CostsWithout({place}));
        return has_room ? own : own / (SizeOf(held_[place].pick) + 1e-9);
      };
      const size_t least = std::ranges::min(std::views::iota(size_t{0}, held_.size()), {}, worth);
      if (has_room && worth(least) > 0) return;
      held_.erase(held_.begin() + static_cast<ptrdiff_t>(least));
    }
  }

  const SummaryMarket& market_;
  SummaryRules& rules_;
  const Traits keys_;
  const std::vector<std::pair<Traits, double>> usual_filters_ = rules_.UsualFilters();
  std::vector<Traits> measures_;                       // Each list of measures that some way needs.
  std::vector<std::vector<size_t>> measures_of_ways_;  // For each demand, by their places in that.
  std::vector<Offer> held_;
  double price_of_room_ = 0;
};

}  // namespace

double Demand::CostAt(const Wish& way, double cells, double members) const {
  // A scan reads all sets of its files, also those of cells that fail its filters. UseSummaries has the same two rules.
  constexpr double kCostOfReadingMember = 0.7;
  constexpr double kMostCostOfReading = 0.45;
  if (cells + (kCostOfReadingMember * members) > kMostCostOfReading) return HUGE_VAL;
  return least_cost + (cost_of_cells * cells) + (read_rows * kCostOfReadingMember * members) +
         (passing_rows * (way.cost_of_cell * cells + way.cost_of_member * members));
}

Burden SummaryMarket::BurdenOf(const Traits& traits, Care care) const {
  Burden burden = rules.BurdenOf(traits, care);
  const auto known = care == Care::kGuess ? measured_cells.end() : measured_cells.find(traits & rules.Keys());
  if (known != measured_cells.end()) burden.bytes *= known->second / std::exchange(burden.cells, known->second);
  return burden;
}

double SummaryMarket::PriceOf(const SummaryPick& pick) const {
  const double unpaid = pick.is_built ? 0 : pick.definition ? kUnpaidOnceChosen : 1;
  return ((unit_of_price + surcharge_on_upkeep) * pick.burden.upkeep * (kPriceOfUpkeep + unpaid * kPriceOfBuilding)) +
         (unit_of_price * pick.burden.bytes / bytes_for_each_row *
          (kPriceOfKeepingBytes + unpaid * kPriceOfWritingBytes));
}

double SummaryMarket::CostWith(const Demand& demand, const SummaryPick& pick) const {
  const auto way = std::ranges::find_if(demand.ways, [&](const Wish& each) { return each.IsMetBy(pick.traits); });
  if (way == demand.ways.end()) return HUGE_VAL;
  const double members = way->members.any() ? rules.MembersOf(pick.traits, way->members, Care::kEstimate) : 0;
  return demand.CostAt(*way, pick.burden.cells, members);
}

std::vector<SummaryPick> ImproveSummaries(const SummaryMarket& market, std::vector<SummaryPick> picks) {
  return Search(market, std::move(picks)).Run();
}

std::vector<SummaryPick> ThinSummaries(const SummaryMarket& market, std::vector<SummaryPick> picks) {
  return Search(market, std::move(picks)).Held();
}

}  // namespace varve::coordinator

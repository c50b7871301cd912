#include "coordinator/upkeep/summary_search.h"

#include <algorithm>
#include <list>
#include <ranges>
#include <unordered_set>

namespace varve::coordinator {
namespace {

// Prices are shares of the table's size. A step must spare the same share of the samples' cost.
// Each definition costs a scan of all new rows, and a test in each plan, however small it is.
constexpr double kPriceOfUpkeep = 0.004;
constexpr double kPriceOfRebuilding = 0.004;
constexpr double kPriceOfWidening = 0.0002;
// What is there stays for less, which keeps the choice from flapping.
constexpr double kWorthToKeep = 0.33;
constexpr size_t kMostSummaries = 24;
constexpr size_t kMostSteps = 400;
constexpr size_t kFewestSamplesServed = 5;

using Costs = std::vector<double>;  // For each demand.

struct Offer {
  Traits traits;
  Density density;
  std::vector<uint32_t> served;
  bool is_sure = false;  // Of its density.
};

struct Slot {
  std::optional<SummaryPick> pick;  // None for the slot that new summaries come from.
  Offer held;
  std::vector<Offer> wider;
};

class Search {
 public:
  Search(const SummaryMarket& market, std::vector<SummaryPick> picks) : market_(market) {
    Fill(slots_.emplace_back());
    for (SummaryPick& pick : picks) Fill(slots_.emplace_back(std::move(pick)));
  }

  std::vector<SummaryPick> Run(size_t most_steps) && {
    Thin();
    for (size_t step = 0; step < most_steps && TakeBestStep(); ++step) Thin();
    std::vector<SummaryPick> picks;
    for (Slot& slot : slots_) {
      if (slot.pick) picks.push_back(*std::move(slot.pick));
    }
    return picks;
  }

 private:
  double SizeOf(const Offer& offer) const { return offer.density.bytes / market_.bytes_for_each_row; }
  double Total(const Costs& costs) const { return std::ranges::fold_left(costs, market_.other_cost, std::plus()); }

  double Room() const {
    double room = market_.room;
    for (const Slot& slot : slots_) room -= SizeOf(slot.held);
    return room;
  }

  double CostOf(uint32_t demand, const Offer& offer) const {
    return market_.demands[demand].least_cost + market_.demands[demand].rows * offer.density.rows;
  }

  Costs CostsWithout(const Slot* left_out) const {
    Costs costs(std::from_range, market_.demands | std::views::transform(&Demand::cost));
    for (const Slot& slot : slots_) {
      if (&slot == left_out) continue;
      for (const uint32_t demand : slot.held.served) costs[demand] = std::min(costs[demand], CostOf(demand, slot.held));
    }
    return costs;
  }

  double Gain(const Offer& offer, const Costs& costs) const {
    double gain = 0;
    for (const uint32_t demand : offer.served) gain += std::max(0.0, costs[demand] - CostOf(demand, offer));
    return gain;
  }

  // Estimates err alike for a summary and for a wider one.
  Density Estimate(const Slot& slot, const Traits& traits, bool may_query) const {
    const Density wide = market_.estimate(traits, may_query);
    if (!slot.pick) return wide;
    const Density narrow = market_.estimate(slot.held.traits, true);
    return {slot.held.density.rows * std::max(1.0, wide.rows / narrow.rows),
            slot.held.density.bytes * std::max(1.0, wide.bytes / narrow.bytes)};
  }

  std::vector<uint32_t> ServedBy(const Traits& traits) const {
    std::vector<uint32_t> served;
    for (const auto& [index, demand] : std::views::enumerate(market_.demands)) {
      if (demand.wish.IsMetBy(traits)) served.push_back(index);
    }
    return served;
  }

  void Fill(Slot& slot) const {
    if (slot.pick) slot.held = {slot.pick->traits, slot.pick->density, ServedBy(slot.pick->traits)};
    slot.wider.clear();
    std::unordered_set<Traits> seen;
    for (const Demand& demand : market_.demands) {
      const Traits traits = slot.held.traits | demand.wish.preferred;
      if (!demand.wish.IsMetBy(traits) || (slot.pick && traits == slot.held.traits) || !seen.insert(traits).second)
        continue;
      Offer offer{traits, Estimate(slot, traits, false)};
      if (offer.density.rows > kMostCellsForEachRow) continue;
      offer.served = ServedBy(traits);
      size_t samples = 0;
      for (const uint32_t served : offer.served) samples += market_.demands[served].samples;
      if (samples >= kFewestSamplesServed) slot.wider.push_back(std::move(offer));
    }
  }

  bool TakeBestStep() {
    const double room = Room();
    double best = Total(CostsWithout(nullptr));
    std::pair<Slot*, const Offer*> step;
    for (Slot& slot : slots_) {
      if (!slot.pick && slots_.size() > kMostSummaries) continue;
      const Costs costs = CostsWithout(&slot);
      const double gain = Gain(slot.held, costs);
      const double price = slot.pick ? kPriceOfWidening + kPriceOfRebuilding * slot.pick->built : kPriceOfUpkeep;
      const auto worth = [&](const Offer& offer) {
        const double growth = SizeOf(offer) - SizeOf(slot.held);
        const bool fits = growth <= room && offer.density.rows <= kMostCellsForEachRow;
        return fits ? (Gain(offer, costs) - gain) / (price + growth) : 0;
      };
      for (Offer& offer : slot.wider) {
        if (worth(offer) <= best) continue;
        if (!std::exchange(offer.is_sure, true)) offer.density = Estimate(slot, offer.traits, true);
        if (worth(offer) <= best) continue;
        best = worth(offer);
        step = {&slot, &offer};
      }
    }
    const auto [from, offer] = step;
    if (!from) return false;
    Slot& slot = from->pick ? *from : slots_.emplace_back();
    slot.pick = {offer->traits, offer->density};
    Fill(slot);
    return true;
  }

  void Thin() {
    while (slots_.size() > 1) {
      const auto worth = [&](const Slot& slot) {
        return Gain(slot.held, CostsWithout(&slot)) / (kPriceOfUpkeep + SizeOf(slot.held));
      };
      const auto least = std::ranges::min_element(std::next(slots_.begin()), slots_.end(), {}, worth);
      if (worth(*least) > kWorthToKeep * Total(CostsWithout(nullptr)) && Room() >= 0) return;
      slots_.erase(least);
    }
  }

  const SummaryMarket& market_;
  std::list<Slot> slots_;  // The first has no pick, and all others have one.
};

}  // namespace

std::vector<SummaryPick> ThinSummaries(const SummaryMarket& market, std::vector<SummaryPick> picks) {
  return Search(market, std::move(picks)).Run(0);
}

std::vector<SummaryPick> ImproveSummaries(const SummaryMarket& market, std::vector<SummaryPick> picks) {
  return Search(market, std::move(picks)).Run(kMostSteps);
}

}  // namespace varve::coordinator

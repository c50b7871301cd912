#pragma once

#include <bitset>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "coordinator/upkeep/build_plan.h"

namespace varve::coordinator {

inline constexpr double kMostCellsForEachRow = 0.25;

// What a summary has: each bit is a measure, or one thing that a key tells apart.
using Traits = std::bitset<256>;

struct Wish {
  bool IsMetBy(const Traits& held) const { return (needed & ~held).none() && (spoilers & held).none(); }

  Traits needed;
  Traits preferred;  // What to give a summary for its sake, with all that follows from that.
  Traits spoilers;   // With any of these, its distinct counts would not add up.
};

// Samples with one wish. The costs are in rows, for them all.
struct Demand {
  Wish wish;
  size_t samples = 0;
  double cost = 0;        // Without a chosen summary.
  double least_cost = 0;  // With one that has no cells.
  double rows = 0;        // Whose cells they would read.
};

struct SummaryPick {
  Traits traits;
  Density density;
  double built = 0;                                          // The share of the table that it covers.
  std::optional<catalog::pb::DerivedDefinition> definition;  // If it was chosen before.
};

struct SummaryMarket {
  std::span<const Demand> demands;
  double other_cost = 0;  // Of the samples that no summary can serve.
  double bytes_for_each_row = 0;
  double room = 0;  // As a share of the table's size.
  // Unless it `may_query`, it may be too low.
  std::function<Density(const Traits&, bool may_query)> estimate;
};

// Drops the idle ones, and the least worthy while they are over the budget.
std::vector<SummaryPick> ThinSummaries(const SummaryMarket& market, std::vector<SummaryPick> picks);
// Adds, widens and drops summaries, by the rows that each step spares for its price.
std::vector<SummaryPick> ImproveSummaries(const SummaryMarket& market, std::vector<SummaryPick> picks);

}  // namespace varve::coordinator

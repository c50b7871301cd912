#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "coordinator/choice/sample.h"
#include "coordinator/choice/summary_search.h"
#include "coordinator/upkeep/build_plan.h"
#include "coordinator/upkeep/claims.h"

namespace varve::coordinator {

// A table's derived files are chosen to take at most this share of its size, with those that are declared.
inline constexpr double kBudget = 0.5;

struct Situation {
  struct Built {
    Density density;
    double share = 1;  // Of the table's rows.
  };

  struct Index {
    catalog::ColumnId column = 0;
    catalog::pb::DerivedDefinition definition;
    Density density;  // A guess.
  };

  const catalog::TableDefinition& table;
  double bytes_for_each_row = 0;
  std::span<const Sample> samples;  // Whose columns the table has.
  Definitions fixed;                // These stay, and count towards the budget.
  Definitions chosen;               // So far.
  std::map<catalog::DefinitionId, Built> built;
  std::function<bool(const sql::pb::Attribute&)> can_sort_by;
  std::vector<Index> indexes;                         // The summaries that may serve as such.
  std::map<catalog::ColumnId, double> guessed_bytes;  // Of a value. Only their proportions count.
  std::optional<double> bytes_for_each_guessed;       // In a copy, as the last choice had it.
  SharesInLatest shares_in_latest = kEvenShares;      // Of the table.
  double share_sorted = 1;                            // By the table's own order.
  double rows_for_each_thread = 0;                    // Of the workers that build and keep its derived files.
};

// What one derived file does to the CPU of its table's queries, as estimated. Both are shares of that.
struct Balance {
  double spares = 0;  // The queries would cost so much more without it.
  double costs = 0;   // Its upkeep.
};
using Balances = std::map<catalog::DefinitionId, Balance>;

struct Choice {
  Definitions definitions;
  double gain = 0;  // The share of the samples' present cost that sorting and building the rest spares.
  // What each spares for the work of building it, after those that spare more.
  std::map<catalog::DefinitionId, double> gains;
  // The share of what summaries could spare that is in samples which are the only ones of their kind. About as much of
  // the traffic is of kinds that no sample shows.
  double unseen = 0;
  Balances balances;  // Also of the fixed ones.
  // A copy that came out too large would be chosen again once it is gone, unless the next choice knows this.
  std::optional<double> bytes_for_each_guessed;
};

// The sorted copies and summaries, besides the fixed ones, that leave the least CPU for the samples' queries, for
// building and for upkeep. What is built has paid for that, so it stays unless another choice is clearly better.
Choice ChooseDerived(const Situation& situation, SummaryRules& rules);

}  // namespace varve::coordinator

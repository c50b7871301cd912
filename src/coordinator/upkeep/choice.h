#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "coordinator/upkeep/claims.h"
#include "coordinator/upkeep/sample.h"
#include "coordinator/upkeep/summary_search.h"

namespace varve::coordinator {

// What the choice must know of summaries.
class SummaryRules {
 public:
  using Definition = catalog::pb::DerivedDefinition;

  virtual ~SummaryRules() = default;
  virtual Traits TraitsOf(const Definition& summary) = 0;
  // None if it is not worth a summary.
  virtual std::optional<Wish> WishOf(const Definition& need) = 0;
  // As SummaryMarket::estimate.
  virtual Density Estimate(const Traits& traits, bool may_query) = 0;
  virtual Definition Define(const Traits& traits) = 0;
};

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
  std::vector<Index> indexes;  // The summaries that may serve as such.
  double share_sorted = 1;     // By the table's own order.
};

struct Choice {
  Definitions definitions;
  double gain = 0;  // The share of the samples' present cost that sorting and building the rest spares.
  std::map<catalog::DefinitionId, double> gains;  // In rows, of each summary after those that gain more.
};

// The sorted copies and summaries, besides the fixed ones, that spare the samples the most rows for each byte. What was
// chosen before stays while it is of use, unless another choice is far better.
Choice ChooseDerived(const Situation& situation, SummaryRules& rules);

}  // namespace varve::coordinator

#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "coordinator/upkeep/build_plan.h"
#include "coordinator/upkeep/claims.h"
#include "coordinator/upkeep/sample.h"

namespace varve::coordinator {

// What the choice must know of summaries.
struct SummaryRules {
  using Definition = catalog::pb::DerivedDefinition;

  std::function<bool(const Definition& summary, const Definition& need)> serves;
  std::function<std::optional<Definition>(const Definition&, const Definition&)> serving_both;
  std::function<double(const Definition&)> cells_for_each_row;  // An estimate.
};

struct Situation {
  const catalog::TableDefinition& table;
  double bytes_for_each_row = 0;
  std::span<const Sample> samples;  // Whose columns the table has.
  Definitions fixed;                // These stay, and count towards the budget.
  Definitions chosen;               // So far.
  std::map<catalog::DefinitionId, Density> measured;
  SummaryRules summaries;
  std::function<bool(const sql::pb::Attribute&)> can_sort_by;
};

// The sorted copies and summaries, besides the fixed ones, that spare the samples the most rows for each byte. What was
// chosen before stays while it is of use, unless another choice is far better.
Definitions ChooseDerived(const Situation& situation);

}  // namespace varve::coordinator

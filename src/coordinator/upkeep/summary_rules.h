#pragma once

#include "coordinator/upkeep/builder.h"
#include "coordinator/upkeep/choice.h"

namespace varve::coordinator {

// What queries over a part's worth of a table have counted, by question. These only guide estimates.
using Soundings = std::map<std::string, std::vector<double>>;

// The rules for the situation's samples and definitions. They run a query for each key that they meet, since statistics
// know neither expressions nor hierarchies. `tools` and `soundings` must outlive them.
std::unique_ptr<SummaryRules> RulesOfSummaries(const Situation& situation, const BuildTools& tools,
                                               Soundings& soundings);

// Makes a key of each column whose distinct counts would not add up over the sample's ranges.
void SettleDistinctCounts(Sample& sample, const BuildTools& tools, Soundings& soundings);

}  // namespace varve::coordinator

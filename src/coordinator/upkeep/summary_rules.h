#pragma once

#include "coordinator/upkeep/builder.h"
#include "coordinator/upkeep/choice.h"

namespace varve::coordinator {

// What queries over a part's worth of a table have counted, by question. These only guide estimates.
using Soundings = std::map<std::string, double>;

// The rules for the table of `tools`. They run a query for each key that they meet, since statistics know neither
// expressions nor hierarchies. Both arguments must outlive them.
SummaryRules RulesOfSummaries(const BuildTools& tools, Soundings& soundings);

// Makes a key of each column whose distinct counts would not add up over the sample's ranges.
void SettleDistinctCounts(Sample& sample, const BuildTools& tools, Soundings& soundings);

}  // namespace varve::coordinator

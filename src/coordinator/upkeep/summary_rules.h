#pragma once

#include "coordinator/upkeep/choice.h"
#include "coordinator/upkeep/soundings.h"

namespace varve::coordinator {

// The rules for the situation's samples and definitions. The situation and the sounding must outlive them.
std::unique_ptr<SummaryRules> RulesOfSummaries(const Situation& situation, const BuildTools& tools, Sounding& sounding);

}  // namespace varve::coordinator

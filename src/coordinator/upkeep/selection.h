#pragma once

#include "coordinator/upkeep/summary_rules.h"

namespace varve::coordinator {

// Of the rows that it is to have, for each of the table's definitions that covers any.
std::map<catalog::DefinitionId, double> SharesCovered(const catalog::Table& table,
                                                      const catalog::DerivedFiles& registry);

// As shares of the table's size, for the same definitions.
std::map<catalog::DefinitionId, double> SizesOfDerived(const catalog::Table& table,
                                                       const catalog::DerivedFiles& registry);

// What ChooseDerived picks, given what the table's derived files have measured. The `retiring` ones count as dropped.
Choice SelectDerived(const BuildTools& tools, const catalog::DerivedFiles& registry, Definitions required,
                     const std::set<catalog::DefinitionId>& retiring, std::vector<Sample> samples, double share_sorted,
                     Sounding& sounding);

// A thousand of the samples' scans, each as often as its weight says.
std::vector<sql::ScanNeed> TypicalScans(std::span<const Sample> samples);

}  // namespace varve::coordinator

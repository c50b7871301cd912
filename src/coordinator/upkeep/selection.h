#pragma once

#include "coordinator/upkeep/summary_rules.h"

namespace varve::coordinator {

// Those chosen for the table that have lately served another coordinator, whose traffic may differ.
Definitions UsedElsewhere(ClusterView& cluster, const catalog::TableDefinition& table,
                          const catalog::DerivedFiles& registry);

// Those, and what ChooseDerived adds to them, given what the table's derived files have measured.
Definitions SelectDerived(const BuildTools& tools, const catalog::DerivedFiles& registry, Definitions required,
                          std::vector<Sample> samples, Soundings& soundings);

// The summaries that the snapshot's materialized views need, by table.
std::map<catalog::TableId, Definitions> NeedsOfViews(const Services& services,
                                                     const std::shared_ptr<catalog::Snapshot>& snapshot);

}  // namespace varve::coordinator

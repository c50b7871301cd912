#pragma once

#include "coordinator/system/cluster_view.h"
#include "placement/rendezvous.h"

namespace varve::coordinator {

// The tables whose upkeep falls to this coordinator, among those that are up just now.
class OwnTables {
 public:
  explicit OwnTables(const ClusterView& cluster) : coordinators_{placement::SeedOf(cluster.name())} {
    for (const auto roster = cluster.roster(); const placement::pb::Member& member : roster->members) {
      if (member.role() == placement::pb::Member::COORDINATOR)
        coordinators_.push_back(placement::SeedOf(member.name()));
    }
  }

  bool Has(catalog::TableId table) const { return placement::Owner(table, coordinators_) == 0; }

 private:
  std::vector<placement::WorkerSeed> coordinators_;
};

}  // namespace varve::coordinator

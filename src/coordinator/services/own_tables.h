#pragma once

#include "coordinator/system/cluster_view.h"
#include "placement/rendezvous.h"

namespace varve::coordinator {

// The tables whose upkeep falls to this coordinator, among those that are up and can write just now.
class OwnTables {
 public:
  explicit OwnTables(const ClusterView& cluster) : own_(placement::SeedOf(cluster.name())) {
    bool can_write = true;
    for (const auto roster = cluster.roster(); const placement::pb::Member& member : roster->members) {
      if (member.role() != placement::pb::Member::COORDINATOR) continue;
      if (member.name() == cluster.name()) {
        can_write = !member.takes_no_writers();
      } else if (!member.takes_no_writers()) {
        coordinators_.push_back(placement::SeedOf(member.name()));
      }
    }
    if (can_write || coordinators_.empty()) coordinators_.push_back(own_);
  }

  bool Has(catalog::TableId table) const { return coordinators_[placement::Owner(table, coordinators_)] == own_; }

 private:
  placement::WorkerSeed own_;
  std::vector<placement::WorkerSeed> coordinators_;
};

}  // namespace varve::coordinator

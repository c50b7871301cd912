#pragma once

#include <map>
#include <set>
#include <vector>

#include "catalog/state/catalog.h"
#include "meta/meta.pb.h"

namespace varve::meta {

// A full store gets too few rounds to count a lease's silence by them, so this counts it by messages. A follower that
// can read reaches a majority of the replicas, and one of those tells any replica that may write.
// Time is counted in ticks, so that a pause of this process is not taken for silence.
class LeaseWatch {
 public:
  void HeardFollower(const pb::Message& message);
  void HeardReplica(const pb::Message& message);
  // Adds the leases whose followers were heard since the last call.
  void PassOn(pb::Message& message);
  void Tick(const catalog::Catalog& catalog);
  // The open leases that have been silent for their timeout.
  std::vector<catalog::LeaseId> Silent(const catalog::Catalog& catalog) const;

 private:
  std::map<catalog::LeaseId, Duration> silences_;
  std::set<catalog::LeaseId> heard_;
};

}  // namespace varve::meta

#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/ids.h"

namespace varve::catalog {

struct Lease {
  pb::Command::OpenLease opened;
  uint32_t silent_rounds = 0;
  pb::Hold hold;  // Until the first, it has seen no slot and so stops all collection.
  uint64_t oldest_awaited = 0;
  std::map<uint64_t, pb::Outcome> outcomes;  // By sequence.

  void StopAwaiting(uint64_t before);
  void Remember(uint64_t sequence, const pb::Outcome& outcome);
};

// What all open leases together keep from collection.
struct Holds {
  Slot seen_slot = 0;
  uint64_t derived_revision = UINT64_MAX;
  std::map<TableId, std::set<Version>> pins;       // Under 0, those of every table.
  std::map<TableId, std::set<Version>> rewriters;  // Those of the pins under which files may be rewritten.

  std::set<Version> PinsOf(TableId table) const;
  // kNever if there is none.
  Version OldestRewriterOf(TableId table) const;
};

class Leases {
 public:
  Leases() = default;
  explicit Leases(const pb::SavedLeases& saved);
  void Save(pb::SavedLeases& saved) const;

  LeaseId Open(const pb::Command::OpenLease& request);
  void Close(LeaseId lease) { open_.erase(lease); }
  // Counts a round against every lease, and returns those that have been silent for too many.
  std::vector<LeaseId> CountSilence(uint32_t max_rounds);

  // Null unless it is open.
  Lease* Find(LeaseId lease);
  const Lease* Find(LeaseId lease) const;
  const std::map<LeaseId, Lease>& open() const { return open_; }

  Holds CombineHolds(Slot now) const;

 private:
  LeaseId last_id_ = 0;
  std::map<LeaseId, Lease> open_;
};

}  // namespace varve::catalog

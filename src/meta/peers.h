#pragma once

#include <optional>
#include <vector>

#include "meta/effects.h"

namespace varve::meta {

// What a replica believes about the other replicas, from their heartbeats. A wrong belief costs time or a wasted PUT.
class Peers {
 public:
  Peers(size_t replica_count, NodeId self) : peers_(replica_count), self_(self) {}

  void Heard(Instant now, NodeId from, const pb::Message& message);
  void Lost(NodeId peer);

  // Each counts this replica too.
  bool HaveMajority(Instant now) const;
  bool MajorityHasSettings(Instant now, uint64_t settings_hash) const;
  // Whether a live replica that comes before this one can propose.
  bool HaveBetterProposer(Instant now) const;
  // The highest wall time that a majority of the clocks has reached, so that no single clock can drag the log into the
  // future. Needs HaveMajority.
  Timestamp MedianClock(Clocks own) const;

 private:
  struct Peer {
    std::optional<Instant> heard;
    Timestamp clock;
    bool can_propose = false;
    uint64_t settings_hash = 0;

    bool IsLive(Instant now) const;
  };

  std::vector<Peer> peers_;  // The one for this replica is never live.
  const NodeId self_;
};

}  // namespace varve::meta

#pragma once

#include <optional>
#include <vector>

#include "meta/effects.h"

namespace varve::meta {

// The initial warehouse size means nothing once the database exists.
bool AreAlike(const catalog::pb::Settings& one, const catalog::pb::Settings& other);

// What a replica believes about the other replicas, from their heartbeats. A wrong belief costs time or a wasted PUT.
class Peers {
 public:
  Peers(size_t replica_count, NodeId self) : peers_(replica_count), self_(self) {}

  void Heard(Clocks own, NodeId from, const pb::Message& message);
  // A time that a majority once agreed on. Without one, a single slow clock would win while another replica is silent.
  void NoteAgreed(Instant now, Timestamp time) { agreed_ = {now, std::max(AgreedClock(now), time)}; }
  void Lost(NodeId peer);
  // Adds the clocks by which the others can tell how long the message was on its way.
  void Stamp(Instant now, pb::Message& message) const;

  // A time before the last message from `peer` was sent, if one is known.
  std::optional<Instant> MadeAfter(NodeId peer) const;

  // Each counts this replica too.
  bool HaveMajority(Instant now) const;
  // The median of each setting by itself. A silent replica counts as what is logged, or else as the longest.
  catalog::pb::Settings SettingsOfMajority(Instant now, const catalog::pb::Settings& own,
                                           const catalog::pb::Settings& logged) const;
  // The longest that a majority wants. A silent replica counts as what is logged.
  Duration ReadLeaseOfMajority(Instant now, Duration own, Duration logged) const;
  // Whether a live replica that comes before this one can propose.
  bool HaveBetterProposer(Instant now) const;
  int64_t LiveCountBefore(Instant now) const;
  // The highest wall time that a majority of the clocks has reached, so that no single clock can drag the log into the
  // future. Needs HaveMajority.
  Timestamp MedianClock(Clocks own) const;
  // The most that this can be, however long the heartbeats were on their way. Those from before `asked` prove nothing.
  Timestamp LatestMedian(Clocks own, Instant asked = Instant::min()) const;
  // How far the silent replicas could raise MedianClock, whatever their clocks say. Needs HaveMajority.
  Duration LeewayOfSilent(Clocks own) const;
  // False while the others' clocks may only seem to be behind, because their heartbeats waited through a pause.
  // Heartbeats made after `asked` settle it.
  bool KnowTheTime(Clocks own, Instant asked) const;

 private:
  struct Peer {
    std::optional<Instant> heard;
    Timestamp clock;
    bool can_propose = false;
    catalog::pb::Settings settings;
    Duration read_lease{};
    Duration sent{};     // By its own clock.
    Instant made_after;  // By ours.
    bool has_echoed = false;

    bool IsLive(Instant now) const;
  };

  size_t LiveCount(Instant now) const;
  Timestamp Median(Clocks own) const;
  // The last median, gone on by the monotonic clock. It stands in for a silent replica's, and so breaks the tie between
  // a right clock and one that is behind.
  Timestamp AgreedClock(Instant now) const;

  std::vector<Peer> peers_;  // The one for this replica is never live.
  const NodeId self_;
  std::optional<Instant> first_heard_;
  Clocks agreed_;
};

}  // namespace varve::meta

#include "meta/peers.h"

#include <algorithm>

#include "meta/majority.h"

namespace varve::meta {
namespace {

constexpr Duration kSilenceLimit = 300ms;
// Readings of other clocks lag by the delay of a message. Within this distance of the median, the own clock is better.
constexpr Duration kClockAgreement = 250ms;

}  // namespace

bool Peers::Peer::IsLive(Instant now) const { return heard && now - *heard <= kSilenceLimit; }

void Peers::Heard(Instant now, NodeId from, const pb::Message& message) {
  peers_[from] = {.heard = now,
                  .clock = Timestamp(Duration(message.clock_us())),
                  .can_propose = message.can_propose(),
                  .settings_hash = message.settings_hash()};
}

void Peers::Lost(NodeId peer) { peers_[peer].heard.reset(); }

bool Peers::HaveMajority(Instant now) const {
  const size_t others = std::ranges::count_if(peers_, [now](const Peer& peer) { return peer.IsLive(now); });
  return others + 1 >= Majority(peers_.size());
}

bool Peers::MajorityHasSettings(Instant now, uint64_t settings_hash) const {
  const size_t others = std::ranges::count_if(
      peers_, [&](const Peer& peer) { return peer.IsLive(now) && peer.settings_hash == settings_hash; });
  return others + 1 >= Majority(peers_.size());
}

bool Peers::HaveBetterProposer(Instant now) const {
  return std::ranges::any_of(peers_ | std::views::take(self_),
                             [now](const Peer& peer) { return peer.IsLive(now) && peer.can_propose; });
}

Timestamp Peers::MedianClock(Clocks own) const {
  const Timestamp median = ReachedByMajority(peers_, [&](const Peer& peer) {
    if (&peer == &peers_[self_]) return own.wall;
    return peer.IsLive(own.now) ? peer.clock + (own.now - *peer.heard) : Timestamp();
  });
  return std::chrono::abs(own.wall - median) <= kClockAgreement ? own.wall : median;
}

}  // namespace varve::meta

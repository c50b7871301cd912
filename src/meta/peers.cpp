#include "meta/peers.h"

#include <algorithm>
#include <utility>

#include "meta/majority.h"

namespace varve::meta {
namespace {

constexpr Duration kSilenceLimit = 300ms;
// Readings of other clocks lag by the delay of a message. Within this distance of the median, the own clock is better.
constexpr Duration kClockAgreement = 250ms;

}  // namespace

bool AreAlike(const catalog::pb::Settings& one, const catalog::pb::Settings& other) {
  return one.default_retention_us() == other.default_retention_us() &&
         one.max_silent_rounds() == other.max_silent_rounds() && one.round_period_us() == other.round_period_us();
}

bool Peers::Peer::IsLive(Instant now) const { return heard && now - *heard <= kSilenceLimit; }

void Peers::Heard(Clocks own, NodeId from, const pb::Message& message) {
  const Instant now = own.now;
  if (!first_heard_) first_heard_ = now;
  // An echo from before that may be of an earlier process.
  const Instant echo(Duration(std::cmp_less(self_, message.echoed_us_size()) ? message.echoed_us(self_) : 0));
  peers_[from] = {.heard = now,
                  .clock = Timestamp(Duration(message.clock_us())),
                  .can_propose = message.can_propose(),
                  .settings = message.settings(),
                  .read_lease = Duration(message.read_lease_us()),
                  .sent = Duration(message.sent_us()),
                  .made_after = std::clamp(echo, *first_heard_, now),
                  .has_echoed = *first_heard_ <= echo && echo <= now};

  NoteAgreed(now, Timestamp(Duration(message.agreed_clock_us())));
  NoteAgreed(now, Median(own));
  if (LiveCount(now) == peers_.size()) agreed_.wall = std::min(agreed_.wall, LatestMedian(own));
}

void Peers::Stamp(Instant now, pb::Message& message) const {
  message.set_agreed_clock_us(AgreedClock(now).time_since_epoch().count());
  message.set_sent_us(now.time_since_epoch().count());
  for (const Peer& peer : peers_) message.add_echoed_us(peer.sent.count());
}

std::optional<Instant> Peers::MadeAfter(NodeId peer) const {
  return peers_[peer].has_echoed ? std::optional(peers_[peer].made_after) : std::nullopt;
}

void Peers::Lost(NodeId peer) { peers_[peer].heard.reset(); }

size_t Peers::LiveCount(Instant now) const {
  return 1 + std::ranges::count_if(peers_, [&](const Peer& peer) { return peer.IsLive(now); });
}

bool Peers::HaveMajority(Instant now) const { return LiveCount(now) >= Majority(peers_.size()); }

catalog::pb::Settings Peers::SettingsOfMajority(Instant now, const catalog::pb::Settings& own,
                                                const catalog::pb::Settings& logged) const {
  const auto median = [&](auto value_of, bool is_logged) {
    int64_t longest = value_of(own);
    for (const Peer& peer : peers_) {
      if (peer.IsLive(now)) longest = std::max<int64_t>(longest, value_of(peer.settings));
    }
    return ReachedByMajority(peers_, [&](const Peer& peer) -> int64_t {
      if (&peer == &peers_[self_]) return value_of(own);
      if (peer.IsLive(now)) return value_of(peer.settings);
      return is_logged ? value_of(logged) : longest;
    });
  };
  using Settings = catalog::pb::Settings;
  const bool has_period = logged.round_period_us() > 0;
  const int64_t period = median([](const Settings& one) { return one.round_period_us(); }, has_period);
  const int64_t lease =
      median([](const Settings& one) { return one.round_period_us() * one.max_silent_rounds(); }, has_period);
  Settings agreed;
  agreed.set_round_period_us(period);
  agreed.set_max_silent_rounds(std::min<int64_t>(((lease - 1) / period) + 1, UINT32_MAX));
  agreed.set_default_retention_us(
      median([](const Settings& one) { return one.default_retention_us(); }, logged.max_silent_rounds() > 0));
  agreed.set_initial_warehouse_size(median([](const Settings& one) { return one.initial_warehouse_size(); }, false));
  return agreed;
}

Duration Peers::ReadLeaseOfMajority(Instant now, Duration own, Duration logged) const {
  return ReachedByMajority(peers_, [&](const Peer& peer) {
    if (&peer == &peers_[self_]) return own;
    return peer.IsLive(now) ? peer.read_lease : logged;
  });
}

bool Peers::HaveBetterProposer(Instant now) const {
  return std::ranges::any_of(peers_ | std::views::take(self_),
                             [now](const Peer& peer) { return peer.IsLive(now) && peer.can_propose; });
}

int64_t Peers::LiveCountBefore(Instant now) const {
  return std::ranges::count_if(peers_ | std::views::take(self_), [now](const Peer& peer) { return peer.IsLive(now); });
}

Timestamp Peers::AgreedClock(Instant now) const {
  return agreed_.wall == Timestamp() ? Timestamp() : agreed_.wall + (now - agreed_.now);
}

Timestamp Peers::Median(Clocks own) const {
  return ReachedByMajority(peers_, [&](const Peer& peer) {
    if (&peer == &peers_[self_]) return own.wall;
    return peer.IsLive(own.now) ? peer.clock + (own.now - *peer.heard) : AgreedClock(own.now);
  });
}

Timestamp Peers::LatestMedian(Clocks own, Instant asked) const {
  return ReachedByMajority(peers_, [&](const Peer& peer) {
    if (&peer == &peers_[self_]) return own.wall;
    if (!peer.IsLive(own.now)) return AgreedClock(own.now);
    if (!peer.has_echoed || peer.made_after < asked) return Timestamp::max();
    return peer.clock + (own.now - peer.made_after);
  });
}

Timestamp Peers::MedianClock(Clocks own) const {
  const Timestamp median = Median(own);
  return std::chrono::abs(own.wall - median) <= kClockAgreement ? own.wall : median;
}

Duration Peers::LeewayOfSilent(Clocks own) const {
  const Timestamp highest = ReachedByMajority(peers_, [&](const Peer& peer) {
    if (&peer == &peers_[self_]) return own.wall;
    return peer.IsLive(own.now) ? peer.clock + (own.now - *peer.heard) : Timestamp::max();
  });
  return highest - Median(own);
}

bool Peers::KnowTheTime(Clocks own, Instant asked) const {
  if (MedianClock(own) >= own.wall) return true;
  const size_t fresh = std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.IsLive(own.now) && (peer.made_after >= asked || *peer.heard - peer.made_after <= kClockAgreement);
  });
  return fresh + 1 >= Majority(peers_.size());
}

}  // namespace varve::meta

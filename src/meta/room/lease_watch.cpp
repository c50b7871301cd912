#include "meta/room/lease_watch.h"

#include <algorithm>
#include <ranges>

#include "catalog/state/state.h"
#include "meta/bounds.h"

namespace varve::meta {
namespace {

constexpr Duration kShortestTimeout = 4 * kIdlePollPeriod;

}  // namespace

void LeaseWatch::HeardFollower(const pb::Message& message) {
  heard_.insert_range(message.live_leases());
  HeardReplica(message);
}

void LeaseWatch::HeardReplica(const pb::Message& message) {
  for (const catalog::LeaseId lease : message.live_leases()) silences_.erase(lease);
}

void LeaseWatch::PassOn(pb::Message& message) {
  message.mutable_live_leases()->Assign(heard_.begin(), heard_.end());
  heard_.clear();
}

void LeaseWatch::Tick(const catalog::Catalog& catalog) {
  std::erase_if(silences_, [&](const auto& entry) { return !catalog.IsOpen(entry.first); });
  for (const catalog::LeaseId lease : catalog.state().leases.open() | std::views::keys) {
    silences_[lease] += kReplicaTick;
  }
}

std::vector<catalog::LeaseId> LeaseWatch::Silent(const catalog::Catalog& catalog) const {
  const Duration timeout(catalog.settings().round_period_us() * catalog.settings().max_silent_rounds());
  std::vector<catalog::LeaseId> silent;
  for (const auto& [lease, silence] : silences_) {
    if (silence > std::max(timeout, kShortestTimeout) + kIdlePollPeriod && catalog.IsOpen(lease))
      silent.push_back(lease);
  }
  return silent;
}

}  // namespace varve::meta

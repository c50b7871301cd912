#include "catalog/tables/leases.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/limits.h"

namespace varve::catalog {

void Lease::StopAwaiting(uint64_t before) {
  oldest_awaited = std::max(oldest_awaited, before);
  outcomes.erase(outcomes.begin(), outcomes.lower_bound(oldest_awaited));
}

void Lease::Remember(uint64_t sequence, const pb::Outcome& outcome) {
  outcomes[sequence] = outcome;
  if (outcomes.size() > kMaxOutcomesPerLease) StopAwaiting(outcomes.begin()->first + 1);
}

Version Holds::OldestRewriterOf(TableId table) const {
  const auto oldest = [this](TableId id) { return rewriters.contains(id) ? *rewriters.at(id).begin() : kNever; };
  return std::min(oldest(0), oldest(table));
}

std::set<Version> Holds::PinsOf(TableId table) const {
  std::set<Version> versions;
  for (const TableId scope : {TableId{0}, table}) {
    if (const auto found = pins.find(scope); found != pins.end()) {
      versions.insert(found->second.begin(), found->second.end());
    }
  }
  return versions;
}

Leases::Leases(const pb::SavedLeases& saved) : last_id_(saved.last_id()) {
  for (const auto& in : saved.open()) {
    Lease& lease = open_[in.id()] = {in.opened(), in.silent_rounds(), in.hold(), in.oldest_awaited()};
    for (const auto& result : in.results()) lease.outcomes[result.sequence()] = result.outcome();
  }
}

void Leases::Save(pb::SavedLeases& saved) const {
  saved.set_last_id(last_id_);
  for (const auto& [id, lease] : open_) {
    auto& out = *saved.add_open();
    out.set_id(id);
    *out.mutable_opened() = lease.opened;
    out.set_silent_rounds(lease.silent_rounds);
    *out.mutable_hold() = lease.hold;
    out.set_oldest_awaited(lease.oldest_awaited);
    for (const auto& [sequence, outcome] : lease.outcomes) {
      auto& result = *out.add_results();
      result.set_sequence(sequence);
      *result.mutable_outcome() = outcome;
    }
  }
}

LeaseId Leases::Open(const pb::Command::OpenLease& request) {
  for (const auto& [id, lease] : open_) {
    if (lease.opened.token() == request.token()) return id;
  }
  if (last_id_ == kMaxLease) throw Error(sqlstate::kLimitExceeded, "this database has used all {} leases", kMaxLease);
  open_[++last_id_].opened = request;
  return last_id_;
}

std::vector<LeaseId> Leases::CountSilence(uint32_t max_rounds) {
  std::vector<LeaseId> silent;
  for (auto& [id, lease] : open_) {
    if (++lease.silent_rounds > max_rounds) silent.push_back(id);
  }
  return silent;
}

Lease* Leases::Find(LeaseId lease) { return open_.contains(lease) ? &open_.at(lease) : nullptr; }

const Lease* Leases::Find(LeaseId lease) const { return open_.contains(lease) ? &open_.at(lease) : nullptr; }

Holds Leases::CombineHolds(Slot now) const {
  Holds holds{.seen_slot = now};
  for (const auto& [id, lease] : open_) {
    holds.seen_slot = std::min(holds.seen_slot, lease.hold.seen_slot());
    holds.derived_revision = std::min(holds.derived_revision, lease.hold.derived_revision());
    for (const auto& pin : lease.hold.pins()) {
      holds.pins[pin.table_id()].insert(pin.version());
      if (!pin.only_reads()) holds.rewriters[pin.table_id()].insert(pin.version());
    }
  }
  return holds;
}

}  // namespace varve::catalog

#include "worker/handover/standbys.h"

#include <algorithm>

#include "cache/entry_name.h"
#include "schedule/thresholds.h"

namespace varve::worker {
namespace {

using placement::pb::Member;

// A pass over a large cache's index takes at most one part in so many of the time.
constexpr int kRestOverListing = 200;

std::string HostOf(const Member& member) { return net::Address::Parse(member.address()).host; }

}  // namespace

void Standbys::KeepUntil(const std::stop_token& stop) {
  for (Duration rest = schedule::kStandbyPeriod; !stop.stop_requested();) {
    const Neighbours::View view = neighbours_.Await([](const auto&) { return false; }, Now() + rest, stop);
    const placement::WorkerSet heirs = view->staying.Without(neighbours_.self());
    // In a resize the link has better things to do, and the runners-up are about to change.
    const bool is_steady = view->draining() == 0 && view->serving.members().size() == view->listed;
    if (!is_steady || heirs.members().empty()) continue;
    const Instant began = Now();
    std::vector<pb::Entry> entries = DueEntries(*view, heirs);
    rest = std::max(schedule::kStandbyPeriod, kRestOverListing * (Now() - began));
    handover_.Offer(std::move(entries), heirs, true, Now() + schedule::kOfferAgainAfter, stop);
  }
}

std::vector<pb::Entry> Standbys::DueEntries(const placement::WarehouseView& view, const placement::WorkerSet& heirs) {
  const auto self = std::ranges::find(view.staying.members(), neighbours_.self(), &Member::name);
  if (self == view.staying.members().end()) return {};
  const auto is_elsewhere = [host = HostOf(*self)](const Member& heir) { return HostOf(heir) != host; };
  if (std::ranges::none_of(heirs.members(), is_elsewhere)) return {};

  std::vector<pb::Entry> entries = shelf_.List(
      [](catalog::FileId, cache::Heat heat) { return heat.uses >= schedule::kUsesForStandby && !heat.joined; });
  const auto file_of = [](const pb::Entry& entry) { return cache::FileOfEntry(entry.name()).value_or(0); };
  std::map<catalog::FileId, uint64_t> due;
  for (const pb::Entry& entry : entries) due[file_of(entry)] += entry.size();

  const Instant now = Now();
  std::erase_if(offered_, [&](const auto& entry) { return now - entry.second.at > schedule::kOfferAgainAfter; });
  std::erase_if(due, [&](const auto& entry) {
    const auto& [file, bytes] = entry;
    const Member& heir = *heirs.OwnerOf(file);
    if (view.staying.OwnerOf(file) != &*self || !is_elsewhere(heir)) return true;
    Offered& offered = offered_[file];
    if (offered.heir_incarnation == heir.incarnation() && offered.bytes == bytes) return true;
    offered = {heir.incarnation(), bytes, now};
    return false;
  });
  std::erase_if(entries, [&](const pb::Entry& entry) { return !due.contains(file_of(entry)); });
  // Past probation, but the first of the hot entries to go.
  for (pb::Entry& entry : entries) entry.set_uses(cache::Heat::kHotUses);
  return entries;
}

}  // namespace varve::worker

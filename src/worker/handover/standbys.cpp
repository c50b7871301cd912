#include "worker/handover/standbys.h"

#include <algorithm>

#include "schedule/thresholds.h"

namespace varve::worker {
namespace {

using placement::pb::Member;

// A pass over a large cache's index takes at most one part in so many of the time.
constexpr int kRestOverListing = 50;
// Then what has become hot meanwhile gets ahead of the rest.
constexpr Duration kLongestRound = 30s;

std::string HostOf(const Member& member) { return net::Address::Parse(member.address()).host; }

}  // namespace

void Standbys::KeepUntil(const std::stop_token& stop) {
  for (Duration rest = schedule::kStandbyPeriod; !stop.stop_requested();) {
    const Neighbours::View view = neighbours_.Await([](const auto&) { return false; }, Now() + rest, stop);
    const placement::WorkerSet heirs = view->serving.Without(neighbours_.self());
    const Instant began = Now();
    shelf_.RenewStandbys();
    // While workers leave, the link has better things to do, and the runners-up are about to change.
    std::vector<pb::Entry> entries = view->draining() == 0 ? DueEntries(*view, heirs) : std::vector<pb::Entry>();
    rest = std::max(schedule::kStandbyPeriod, kRestOverListing * (Now() - began));
    const Handover::Outcome outcome = handover_.Offer(std::move(entries), heirs, true, Now() + kLongestRound, stop);
    sent_bytes_.Add(outcome.bytes);
    std::erase_if(offered_, [&](const auto& file) { return outcome.unfinished.contains(file.second.heir); });
  }
}

std::vector<pb::Entry> Standbys::DueEntries(const placement::WarehouseView& view, const placement::WorkerSet& heirs) {
  const auto self = std::ranges::find(view.serving.members(), neighbours_.self(), &Member::name);
  if (self == view.serving.members().end()) return {};
  const auto is_elsewhere = [host = HostOf(*self)](const Member& heir) { return HostOf(heir) != host; };
  if (std::ranges::none_of(heirs.members(), is_elsewhere)) return {};

  std::vector<pb::Entry> entries = shelf_.List(
      [](catalog::FileId, cache::Heat heat) { return heat.uses >= schedule::kUsesForStandby && !heat.joined; });
  // A file is offered again once it has more to offer, or its hottest entry has twice the uses.
  std::map<catalog::FileId, Content> due;
  for (const pb::Entry& entry : entries)
    due.try_emplace(KeyOf(entry), std::bit_width(entry.uses())).first->second.bytes += entry.size();

  const Instant now = Now();
  std::erase_if(offered_, [&](const auto& entry) { return now - entry.second.at > kOfferAgainAfter; });
  std::erase_if(due, [&](const auto& entry) {
    const auto& [file, content] = entry;
    const Member& heir = *heirs.OwnerOf(file);
    if (view.serving.OwnerOf(file) != &*self || !is_elsewhere(heir)) return true;
    Offered& offered = offered_[file];
    if (offered.heir_incarnation == heir.incarnation() && offered.content == content) return true;
    offered = {heir.address(), heir.incarnation(), content, now};
    return false;
  });
  std::erase_if(entries, [&](const pb::Entry& entry) { return !due.contains(KeyOf(entry)); });
  return entries;
}

}  // namespace varve::worker

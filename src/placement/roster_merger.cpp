#include "placement/roster_merger.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "meta/majority.h"
#include "placement/directory.h"

namespace varve::placement {
namespace {

// Nothing that a read needs waits for a commit, since the store may take no writes.
void WakeWarehouses(Roster& roster) {
  for (const pb::Member& member : roster.members) {
    for (const auto& [name, revision] : member.woken_warehouses()) {
      const auto warehouse = std::ranges::find(roster.warehouses, name, &catalog::pb::Warehouse::name);
      if (warehouse != roster.warehouses.end() && warehouse->revision() == revision && warehouse->size() == 0)
        warehouse->set_size(warehouse->size_when_resumed());
    }
  }
}

}  // namespace

void RosterMerger::OnUpdate(size_t replica, const pb::DirectoryUpdate& update) {
  View& view = views_[replica];
  view.silent_ticks = 0;
  for (const pb::Listing& listing : update.listed()) {
    view.listings[listing.member().name()] = listing;
    Resolve(listing.member().name());
  }
  for (const std::string& name : update.dropped()) {
    view.listings.erase(name);
    Resolve(name, /*dropped=*/true);
  }
  if (!update.has_warehouses()) return;
  view.warehouses = update.warehouses();
  ResolveWarehouses();
}

// The newest. After a restore, revisions count from an earlier one again, which it takes a majority to show.
void RosterMerger::ResolveWarehouses() {
  auto known = views_ | std::views::transform(&View::warehouses) |
               std::views::filter([](const auto& one) { return one.has_value(); });
  const auto& newest = **std::ranges::max_element(known, {}, [](const auto& one) { return one->revision(); });
  const bool is_majority = std::cmp_greater_equal(std::ranges::distance(known), meta::Majority(views_.size()));
  if (warehouses_ && newest.revision() <= warehouses_->revision() &&
      (!is_majority || newest.SerializeAsString() == warehouses_->SerializeAsString())) {
    return;
  }
  warehouses_ = newest;
  changed_ = true;
}

void RosterMerger::OnClose(size_t replica) {
  views_[replica] = {};
  ResolveAll();
}

void RosterMerger::Tick() {
  bool belief_changed = false;
  for (View& view : views_) {
    const bool was_settled = view.settled();
    view.silent_ticks = std::min(view.silent_ticks + 1, kSilentReplicaTicks);
    view.talking_ticks = view.talking() ? std::min(view.talking_ticks + 1, kSettlingTicks) : 0;
    belief_changed |= view.settled() != was_settled;
  }
  if (belief_changed) ResolveAll();
}

std::optional<Roster> RosterMerger::TakeChange() {
  if (!warehouses_ || !std::exchange(changed_, false)) return std::nullopt;
  Roster roster{.warehouses = {warehouses_->all().begin(), warehouses_->all().end()}, .settled = settled_};
  roster.members.reserve(merged_.size());
  for (const auto& [name, listing] : merged_) roster.members.push_back(listing.member());
  WakeWarehouses(roster);
  return roster;
}

void RosterMerger::Resolve(const std::string& name, bool dropped) {
  const auto before = merged_.find(name);
  const pb::Listing* previous = before == merged_.end() ? nullptr : &before->second;
  const pb::Listing* best = settled_ || dropped ? nullptr : previous;
  for (const View& view : views_) {
    if (!(settled_ ? view.settled() : view.talking())) continue;
    const auto found = view.listings.find(name);
    if (found != view.listings.end() && (best == nullptr || Supersedes(found->second, *best))) best = &found->second;
  }

  if (best == nullptr) {
    changed_ |= merged_.erase(name) > 0;
  } else if (previous == nullptr || Supersedes(*best, *previous) ||
             best->member().incarnation() != previous->member().incarnation()) {
    merged_[name] = *best;
    changed_ = true;
  }
}

void RosterMerger::ResolveAll() {
  const bool settled = std::ranges::any_of(views_, &View::settled);
  changed_ |= std::exchange(settled_, settled) != settled;
  std::set<std::string> names(std::from_range, std::views::keys(merged_));
  for (const View& view : views_) names.insert_range(std::views::keys(view.listings));
  for (const std::string& name : names) Resolve(name);
}

}  // namespace varve::placement

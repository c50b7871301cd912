#include "placement/cut_off.h"

#include <algorithm>
#include <ranges>

namespace varve::placement {
namespace {

using pb::Member;

auto MembersIn(Member::Role role, const Roster& roster) {
  return roster.members | std::views::filter([role](const Member& member) { return member.role() == role; });
}

bool CanUse(const Member& coordinator, const std::string& worker) {
  return !std::ranges::contains(coordinator.unusable_workers(), worker);
}

bool HasStoreAndWorkers(const Member& coordinator, const Roster& roster) {
  auto workers = MembersIn(Member::WORKER, roster);
  const auto is_usable = [&](const Member& worker) { return CanUse(coordinator, worker.name()); };
  return !coordinator.misses_store() && (workers.empty() || std::ranges::any_of(workers, is_usable));
}

}  // namespace

bool IsUnusable(const std::string& worker, const Roster& roster) {
  auto coordinators = MembersIn(Member::COORDINATOR, roster);
  return !coordinators.empty() &&
         std::ranges::none_of(coordinators, [&](const Member& one) { return CanUse(one, worker); });
}

bool IsCoordinatorCutOff(const Member& coordinator, const Roster& roster) {
  const auto is_sound = [&](const Member& other) {
    return other.name() != coordinator.name() && !other.takes_no_writers() && HasStoreAndWorkers(other, roster);
  };
  return !HasStoreAndWorkers(coordinator, roster) &&
         std::ranges::any_of(MembersIn(Member::COORDINATOR, roster), is_sound);
}

}  // namespace varve::placement

#include "worker/handover/neighbours.h"

#include <algorithm>

#include "base/crypto.h"

namespace varve::worker {
namespace {

// By then the old owners have little left of what they no longer read.
constexpr Duration kAskPredecessorsFor = 30min;

}  // namespace

void Neighbours::OnRoster(const placement::Roster& roster) {
  auto view = std::make_shared<const placement::WarehouseView>(placement::WarehouseView::Of(roster, warehouse_));
  const std::lock_guard lock(mutex_);
  view_.swap(view);
  coordinators_.clear();
  for (const placement::pb::Member& member : roster.members) {
    if (member.role() == placement::pb::Member::COORDINATOR) coordinators_.push_back(member.address());
  }
  changed_.notify_all();
}

std::optional<std::string> Neighbours::AnyCoordinator() const {
  const std::lock_guard lock(mutex_);
  return coordinators_.empty() ? std::nullopt : std::optional(coordinators_[RandomId() % coordinators_.size()]);
}

Neighbours::View Neighbours::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

Neighbours::View Neighbours::Await(const std::function<bool(const placement::WarehouseView&)>& enough, Instant deadline,
                                   const std::stop_token& stop) const {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, stop, deadline, [&] { return enough(*view_); });
  return view_;
}

void Neighbours::SetPredecessors(const placement::WorkerSet& predecessors) {
  std::vector<placement::pb::Member> by_age(std::from_range, predecessors.members());
  std::ranges::sort(by_age, {}, &placement::pb::Member::incarnation);
  const std::lock_guard lock(mutex_);
  predecessors_ = {};
  for (const placement::pb::Member& member : by_age) predecessors_.Add(member);
  joined_ = Now();
}

std::vector<std::string> Neighbours::OtherHolders(placement::Key key) const {
  static const placement::WorkerSet nobody;
  const std::lock_guard lock(mutex_);
  return placement::OtherHolders(key, self_, *view_, Now() - joined_ < kAskPredecessorsFor ? predecessors_ : nobody);
}

}  // namespace varve::worker

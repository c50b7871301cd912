#include "placement/warehouse_view.h"

#include <algorithm>

namespace varve::placement {
namespace {

constexpr size_t kMostEarlierOwners = 4;

}  // namespace

void WorkerSet::Add(const pb::Member& worker) {
  members_.push_back(worker);
  seeds_.push_back(SeedOf(worker.name()));
}

bool WorkerSet::Has(const std::string& name) const { return std::ranges::contains(members_, name, &pb::Member::name); }

WorkerSet WorkerSet::Without(const std::string& name) const {
  WorkerSet others;
  for (const pb::Member& member : members_) {
    if (member.name() != name) others.Add(member);
  }
  return others;
}

const pb::Member* WorkerSet::OwnerOf(catalog::FileId file) const {
  return members_.empty() ? nullptr : &members_[Owner(file, seeds_)];
}

WarehouseView WarehouseView::Of(const Roster& roster, const std::string& warehouse) {
  WarehouseView view;
  for (const pb::Member& member : roster.members) {
    if (member.role() != pb::Member::WORKER || member.warehouse() != warehouse) continue;
    ++view.listed;
    if (member.state() != pb::Member::WARMING) view.serving.Add(member);
    if (member.state() != pb::Member::DRAINING) view.staying.Add(member);
  }
  for (const auto& listed : roster.warehouses) {
    if (listed.name() == warehouse) view.wanted = listed.size();
  }
  return view;
}

std::vector<std::string> OtherHolders(catalog::FileId file, const std::string& self, const WarehouseView& view,
                                      const WorkerSet& predecessors) {
  const auto serving = view.serving.members();
  std::vector<std::string> addresses;
  const auto add = [&](const pb::Member* holder) {
    if (holder == nullptr || holder->name() == self || std::ranges::contains(addresses, holder->address())) return;
    addresses.push_back(holder->address());
  };
  // The last owner may be new itself, and have left cold entries with the one before.
  std::span<const pb::Member> older = predecessors.members();
  for (size_t asked = 0; asked < kMostEarlierOwners && !older.empty(); ++asked) {
    const pb::Member& owner = older[Owner(file, predecessors.seeds().first(older.size()))];
    older = {older.begin(), std::ranges::lower_bound(older, owner.incarnation(), {}, &pb::Member::incarnation)};
    // It may have left since, or restarted on another port.
    const auto now = std::ranges::find(serving, owner.name(), &pb::Member::name);
    if (now != serving.end()) add(&*now);
  }
  add(view.serving.OwnerOf(file));
  add(view.staying.OwnerOf(file));
  return addresses;
}

}  // namespace varve::placement

#include "placement/warehouse_view.h"

#include <algorithm>

namespace varve::placement {

void WorkerSet::Add(const pb::Member& worker) {
  members_.push_back(worker);
  seeds_.push_back(SeedOf(worker.name()));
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
  for (const WorkerSet* set : {&predecessors, &view.serving, &view.staying}) {
    const pb::Member* owner = set->OwnerOf(file);
    if (owner == nullptr || owner->name() == self) continue;
    if (set == &predecessors) {
      // It may have left since, or restarted on another port.
      const auto now = std::ranges::find(serving, owner->name(), &pb::Member::name);
      if (now == serving.end()) continue;
      owner = &*now;
    }
    if (!std::ranges::contains(addresses, owner->address())) addresses.push_back(owner->address());
  }
  return addresses;
}

}  // namespace varve::placement

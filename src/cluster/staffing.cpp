#include "cluster/staffing.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "base/hash.h"
#include "placement/cut_off.h"

namespace varve::cluster {
namespace {

using placement::pb::Member;

constexpr size_t kMaxPlainNameLength = 64;

struct Host {
  bool has_room() const { return workers.size() < member->worker_slots(); }

  void Take(const std::string& worker, const std::string& warehouse) {
    workers[worker] = warehouse;
    ++per_warehouse[warehouse];
  }

  Workers::node_type GiveUp(const std::string& worker) {
    --per_warehouse[workers.at(worker)];
    return workers.extract(worker);
  }

  // The lowest takes the next worker of `warehouse`, which has `size` of them.
  auto Rank(const std::string& warehouse, uint32_t size) {
    const double slots = member->worker_slots();
    return std::tuple(!has_room(), member->misses_store(), size > 1 && per_warehouse[warehouse] + 1 == size,
                      (per_warehouse[warehouse] + 1) / slots, (workers.size() + 1) / slots);
  }

  const Member* member;
  Workers workers;
  std::map<std::string, size_t> per_warehouse;
};

std::vector<Host> HostsByAge(const placement::Roster& roster, const Member& self) {
  std::vector<Host> hosts = {{&self}};
  for (const Member& member : roster.members) {
    if (member.role() == Member::HOST && member.name() != self.name()) hosts.push_back({&member});
  }
  std::ranges::sort(hosts, {},
                    [](const Host& host) { return std::pair(host.member->incarnation(), host.member->name()); });
  return hosts;
}

// By index first, so that when room runs out every warehouse has some workers.
std::vector<std::pair<std::string, std::string>> InDealingOrder(const std::vector<catalog::pb::Warehouse>& warehouses) {
  std::set<std::pair<uint32_t, std::string>> places;
  for (const auto& warehouse : warehouses) {
    for (uint32_t index = 0; index < warehouse.size(); ++index) places.emplace(index, warehouse.name());
  }
  std::vector<std::pair<std::string, std::string>> workers;
  workers.reserve(places.size());
  for (const auto& [index, warehouse] : places) workers.emplace_back(WorkerName(warehouse, index), warehouse);
  return workers;
}

// Or one full disk or lost host would stop the warehouse. The worker is dealt out again once it drains.
void GiveUpLastWorker(const catalog::pb::Warehouse& warehouse, std::vector<Host>& hosts, Workers& open) {
  if (warehouse.size() < 2) return;
  for (Host& host : hosts) {
    if (host.per_warehouse[warehouse.name()] < warehouse.size()) continue;
    const auto can_take = [&](const Host& other) {
      return &other != &host && other.has_room() && !other.member->misses_store();
    };
    if (std::ranges::none_of(hosts, can_take)) return;
    open.insert(host.GiveUp(WorkerName(warehouse.name(), warehouse.size() - 1)));
  }
}

// The warehouse with the most workers gives up its last, unless that is its only one. A slot on a host that lacks the
// store would be of no use to a new worker.
void FreeOneSlot(const std::vector<std::pair<std::string, std::string>>& wanted, std::vector<Host>& hosts) {
  std::map<std::string, size_t> staff;
  std::map<std::string, Host*> holders;
  for (Host& host : hosts) {
    for (const auto& [worker, warehouse] : host.workers) {
      if (host.member->misses_store()) continue;
      ++staff[warehouse];
      holders[worker] = &host;
    }
  }
  const auto largest = std::ranges::max_element(staff, {}, [](const auto& entry) { return entry.second; });
  if (largest == staff.end() || largest->second < 2) return;
  for (const auto& [worker, warehouse] : wanted | std::views::reverse) {
    if (warehouse != largest->first || !holders.contains(worker)) continue;
    holders[worker]->GiveUp(worker);
    return;
  }
}

bool HasRoomBeside(const Member& host, const Member& other) {
  return other.role() == Member::HOST && other.name() != host.name() &&
         std::cmp_less(other.claimed_workers_size(), other.worker_slots());
}

}  // namespace

std::string WorkerName(const std::string& warehouse, uint32_t index) {
  const bool plain = warehouse.size() <= kMaxPlainNameLength &&
                     warehouse.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-") == std::string::npos;
  return plain ? fmt::format("worker-{}-{}", warehouse, index)
               : fmt::format("worker-{:016X}X-{}", HashBytes(warehouse), index);
}

Workers WantedWorkers(const std::vector<catalog::pb::Warehouse>& warehouses) {
  return {std::from_range, InDealingOrder(warehouses)};
}

Workers AssignWorkers(const placement::Roster& roster, const Member& host) {
  const auto wanted = InDealingOrder(roster.warehouses);
  Workers open(std::from_range, wanted);
  std::vector<Host> hosts = HostsByAge(roster, host);
  for (Host& claimant : hosts) {
    for (const std::string& worker : claimant.member->claimed_workers()) {
      if (open.contains(worker) && claimant.has_room()) claimant.Take(worker, open.extract(worker).mapped());
    }
  }
  for (const auto& warehouse : roster.warehouses) GiveUpLastWorker(warehouse, hosts, open);
  for (const Member& member : roster.members) {
    if (member.role() != Member::WORKER || member.state() == Member::DRAINING) continue;
    if (open.contains(member.name()) && !placement::IsUnusable(member.name(), roster)) open.erase(member.name());
  }
  const auto deal = [&](const std::string& worker, const std::string& warehouse) {
    if (open.erase(worker) == 0) return;
    const uint32_t size = std::ranges::find(roster.warehouses, warehouse, &catalog::pb::Warehouse::name)->size();
    Host& next = *std::ranges::min_element(hosts, {}, [&](Host& other) { return other.Rank(warehouse, size); });
    if (next.has_room()) next.Take(worker, warehouse);
  };
  std::set<std::string> staffed;
  for (const auto& [worker, warehouse] : wanted) {
    if (!open.contains(worker)) staffed.insert(warehouse);
  }
  for (const auto& [worker, warehouse] : wanted) {
    if (!staffed.insert(warehouse).second) continue;
    if (std::ranges::none_of(hosts, &Host::has_room)) FreeOneSlot(wanted, hosts);
    deal(worker, warehouse);
  }
  for (const auto& [worker, warehouse] : wanted) deal(worker, warehouse);
  return std::ranges::find(hosts, &host, &Host::member)->workers;
}

std::set<std::string> CutOffWorkers(const placement::Roster& roster, const Member& host) {
  const auto can_take_over = [&](const Member& other) { return HasRoomBeside(host, other) && !other.misses_store(); };
  if (std::ranges::none_of(roster.members, can_take_over)) return {};
  std::vector<const Member*> own;
  std::set<std::string> served_elsewhere;
  for (const Member& member : roster.members) {
    if (member.role() != Member::WORKER) continue;
    if (std::ranges::contains(host.claimed_workers(), member.name())) {
      own.push_back(&member);
    } else {
      served_elsewhere.insert(member.warehouse());
    }
  }
  std::set<std::string> cut_off;
  for (const Member* worker : own) {
    const bool is_useless = host.misses_store() || placement::IsUnusable(worker->name(), roster);
    if (is_useless && !served_elsewhere.contains(worker->warehouse())) cut_off.insert(worker->name());
  }
  return cut_off;
}

bool HasRoomElsewhere(const placement::Roster& roster, const Member& host) {
  return std::ranges::any_of(roster.members, [&](const Member& other) { return HasRoomBeside(host, other); });
}

}  // namespace varve::cluster

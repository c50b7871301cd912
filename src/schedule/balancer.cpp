#include "schedule/balancer.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "schedule/thresholds.h"

namespace varve::schedule {
namespace {

// A group has all columns of its keys, so each copy takes the cache from other hot data, and lasts as long as it is
// used. Any worker is above kUnevenness every few seconds by chance, which would soon put each group on most workers.
constexpr double kUnevennessToCopyGroup = 1.2;
constexpr Duration kUnevennessMemory = 8s;

}  // namespace

void Balancer::NoteWork(WorkerId worker, placement::Key key, Duration time) {
  auto& heat = accounts_[worker].heat;
  if (heat.size() < kMostFilesWatched || heat.contains(key)) heat[key] += time;
}

void Balancer::NoteCopies(WorkerId worker, const pb::Copies& copies, Instant now) {
  Unlist(worker);
  Account& account = accounts_[worker];
  if (account.copies.arriving() != 0) settling_until_[account.copies.arriving()] = now + kTimeToSettle;
  if (copies.declined() > account.copies.declined()) account.ask_after = now + kPauseAfterDeclining;
  account.copies = copies;
  for (const placement::Key key : copies.keys()) holders_[key].push_back(worker);
}

void Balancer::Forget(WorkerId worker) {
  Unlist(worker);
  accounts_.erase(worker);
}

void Balancer::Unlist(WorkerId worker) {
  for (const placement::Key key : accounts_[worker].copies.keys()) {
    std::erase(holders_[key], worker);
    if (holders_[key].empty()) holders_.erase(key);
  }
}

std::span<const WorkerId> Balancer::HoldersOf(placement::Key key) const {
  const auto found = holders_.find(key);
  return found == holders_.end() ? std::span<const WorkerId>() : found->second;
}

WorkerId Balancer::PlaceTask(uint64_t scan, const Workers& workers, const Owners& owners) {
  EndTask(scan);
  if (owners.size() == 0) return kNobody;
  absl::flat_hash_map<WorkerId, double> counts;
  for (const WorkerId worker : tasks_ | std::views::values) ++counts[worker];
  const auto in_turn = [&](size_t turn) { return owners.InTurn(MixBits(scan) + turn); };
  return tasks_[scan] = std::ranges::min(
             std::views::iota(0UZ, owners.size()) | std::views::transform(in_turn), {}, [&](WorkerId id) {
               return (counts[id] + 1) / static_cast<double>(std::max<size_t>(workers.at(id).threads, 1));
             });
}

std::vector<Balancer::Order> Balancer::Plan(const Workers& workers, Instant now) {
  if (now < next_plan_) return {};
  next_plan_ = now + kBalancingPeriod;
  Cool(now);
  std::map<std::string_view, std::vector<Load>> warehouses;
  for (const auto& [id, worker] : workers) {
    if (!worker.ready() || worker.health.set_aside()) continue;
    warehouses[worker.warehouse].push_back({worker.Utilization(now), id, &worker});
  }
  std::vector<Order> orders;
  for (auto& [name, loads] : warehouses) PlanWarehouse(std::move(loads), now, orders);
  return orders;
}

void Balancer::Cool(Instant now) {
  std::erase_if(settling_until_, [&](const auto& entry) { return entry.second <= now; });
  for (auto& [id, account] : accounts_) {
    if (account.copies.arriving() != 0) settling_until_[account.copies.arriving()] = now + kTimeToSettle;
    for (auto& [key, heat] : account.heat) heat -= heat / kCoolingDivisor;
    absl::erase_if(account.heat, [](const auto& entry) { return entry.second < kLeastHeat; });
  }
}

void Balancer::PlanWarehouse(std::vector<Load> loads, Instant now, std::vector<Order>& orders) {
  std::ranges::stable_sort(loads, std::greater(), &Load::utilization);
  double mean = 0;
  for (const Load& load : loads) mean += load.utilization / static_cast<double>(loads.size());
  if (loads.front().utilization < kLeastUtilizationToCopy) return;  // One query would make any worker seem uneven.
  for (const Load& load : loads) {
    double& lasting = accounts_[load.id].lasting_unevenness;
    lasting = std::lerp(lasting, load.utilization / mean, 1.0 * kBalancingPeriod / kUnevennessMemory);
  }

  for (const Load& busy : loads) {
    if (busy.utilization < std::max(kLeastUtilizationToCopy, kUnevenness * mean)) return;
    const placement::Key key = KeyToCopy(accounts_[busy.id]);
    if (key == 0) continue;
    const auto may_take = [&](const Load& quiet) {
      const Account& account = accounts_[quiet.id];
      return quiet.utilization < mean && now >= account.ask_after && account.copies.arriving() == 0 &&
             !account.heat.contains(key) && !std::ranges::contains(HoldersOf(key), quiet.id);
    };
    const auto takers = loads | std::views::filter(may_take) | std::ranges::to<std::vector>();
    if (takers.empty()) continue;
    // Of the quieter half, the one that the key ranks highest.
    const Load taker = std::ranges::max(takers | std::views::drop(takers.size() / 2), {},
                                        [&](const Load& load) { return placement::Score(key, load.worker->seed); });
    accounts_[taker.id].ask_after = settling_until_[key] = now + kTimeToSettle;
    if (placement::IsGroup(key)) accounts_[busy.id].lasting_unevenness = 1;
    orders.push_back({key, busy.id, taker.id});
  }
}

placement::Key Balancer::KeyToCopy(const Account& account) const {
  Duration total{};
  std::pair<Duration, placement::Key> hottest{};
  for (const auto& [key, heat] : account.heat) {
    if (settling_until_.contains(key)) return 0;
    total += heat;
    hottest = std::max(hottest, {heat, key});
  }
  if (placement::IsGroup(hottest.second) && account.lasting_unevenness < kUnevennessToCopyGroup) return 0;
  return hottest.first * kLeastShareDivisor < total ? 0 : hottest.second;
}

}  // namespace varve::schedule

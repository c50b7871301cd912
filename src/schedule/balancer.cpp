#include "schedule/balancer.h"

#include <algorithm>
#include <ranges>

#include "schedule/thresholds.h"

namespace varve::schedule {

void Balancer::NoteWork(WorkerId worker, catalog::FileId file, Duration time) {
  auto& heat = accounts_[worker].heat;
  if (heat.size() < kMostFilesWatched || heat.contains(file)) heat[file] += time;
}

void Balancer::NoteCopies(WorkerId worker, const pb::Copies& copies, Instant now) {
  Unlist(worker);
  Account& account = accounts_[worker];
  if (account.copies.arriving() != 0) settling_until_[account.copies.arriving()] = now + kTimeToSettle;
  if (copies.declined() > account.copies.declined()) account.ask_after = now + kPauseAfterDeclining;
  account.copies = copies;
  for (const catalog::FileId file : copies.files()) holders_[file].push_back(worker);
}

void Balancer::Forget(WorkerId worker) {
  Unlist(worker);
  accounts_.erase(worker);
}

void Balancer::Unlist(WorkerId worker) {
  for (const catalog::FileId file : accounts_[worker].copies.files()) {
    std::erase(holders_[file], worker);
    if (holders_[file].empty()) holders_.erase(file);
  }
}

std::span<const WorkerId> Balancer::HoldersOf(catalog::FileId file) const {
  const auto found = holders_.find(file);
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
    for (auto& [file, heat] : account.heat) heat -= heat / kCoolingDivisor;
    absl::erase_if(account.heat, [](const auto& entry) { return entry.second < kLeastHeat; });
  }
}

void Balancer::PlanWarehouse(std::vector<Load> loads, Instant now, std::vector<Order>& orders) {
  std::ranges::stable_sort(loads, std::greater(), &Load::utilization);
  double mean = 0;
  for (const Load& load : loads) mean += load.utilization / static_cast<double>(loads.size());

  for (const Load& busy : loads) {
    if (busy.utilization < std::max(kLeastUtilizationToCopy, kUnevenness * mean)) return;
    const catalog::FileId file = FileToCopy(accounts_[busy.id]);
    if (file == 0) continue;
    const auto may_take = [&](const Load& quiet) {
      const Account& account = accounts_[quiet.id];
      return quiet.utilization < mean && now >= account.ask_after && account.copies.arriving() == 0 &&
             !account.heat.contains(file) && !std::ranges::contains(HoldersOf(file), quiet.id);
    };
    const auto takers = loads | std::views::filter(may_take) | std::ranges::to<std::vector>();
    if (takers.empty()) continue;
    // Of the quieter half, the one that the file ranks highest.
    const Load taker = std::ranges::max(takers | std::views::drop(takers.size() / 2), {},
                                        [&](const Load& load) { return placement::Score(file, load.worker->seed); });
    accounts_[taker.id].ask_after = settling_until_[file] = now + kTimeToSettle;
    orders.push_back({file, busy.id, taker.id});
  }
}

catalog::FileId Balancer::FileToCopy(const Account& account) const {
  Duration total{};
  std::pair<Duration, catalog::FileId> hottest{};
  for (const auto& [file, heat] : account.heat) {
    if (settling_until_.contains(file)) return 0;
    total += heat;
    hottest = std::max(hottest, {heat, file});
  }
  return hottest.first * kLeastShareDivisor < total ? 0 : hottest.second;
}

}  // namespace varve::schedule

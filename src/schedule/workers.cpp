#include "schedule/workers.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "schedule/thresholds.h"
#include "schedule/worker_load.h"

namespace varve::schedule {

bool Worker::ready() const { return usable() && !warming; }

double Worker::Utilization(Instant now) const {
  return busy_threads * Fading(now - last_status) / static_cast<double>(std::max<size_t>(threads, 1));
}

Duration Worker::TimeToFinish(size_t more_units) const {
  const auto units = static_cast<double>(waiting_units + more_units);
  return Duration(std::llround(units * unit_us / static_cast<double>(std::max<size_t>(threads, 1))));
}

bool Workers::AwaitsOne(const std::string& warehouse, const std::set<WorkerId>& avoided, Instant now) const {
  const auto is_coming = [&](const value_type& entry) {
    const auto& [id, worker] = entry;
    if (worker.warehouse != warehouse || worker.draining || avoided.contains(id)) return false;
    return worker.silent ? now - worker.last_heard < kWaitForWorkers : worker.warming;
  };
  const auto is_recent = [&](const Loss& loss) {
    return loss.warehouse == warehouse && now - loss.time < kWaitForWorkers;
  };
  return std::ranges::any_of(*this, is_coming) || std::ranges::any_of(lost | std::views::values, is_recent);
}

std::vector<WorkerId> Workers::TakeStoreProbes(const std::string& warehouse, Instant now) {
  std::vector<WorkerId> asked;
  for (const auto& [id, worker] : *this) {
    if (worker.warehouse != warehouse || worker.draining) continue;
    if (now - worker.reached_store_at < kStoreProbeTime) return {};
    if (!worker.probes_store) asked.push_back(id);
  }
  for (const WorkerId id : asked) at(id).probes_store = true;
  return asked;
}

bool Workers::AllMissStore(const std::string& warehouse, Instant since, Instant now) const {
  std::set<WorkerId> missing;
  for (const auto& [id, worker] : *this) {
    if (worker.warehouse != warehouse) continue;
    if (worker.missed_store_at >= since && worker.reached_store_at < since) {
      missing.insert(id);
    } else if (worker.usable()) {
      return false;
    }
  }
  return !AwaitsOne(warehouse, missing, now);
}

void Workers::Review(Instant now) {
  if (is_calm()) return;
  for (auto& [id, worker] : *this) worker.health.Review(now);
  const auto is_amiss = [](const Worker& worker) { return worker.silent || worker.health.is_on_trial(); };
  if (std::ranges::none_of(*this | std::views::values, is_amiss)) calm_owners.emplace();
}

Owners Workers::OwnersIn(const std::string& warehouse) {
  if (!calm_owners) return {*this, warehouse};
  return calm_owners->try_emplace(warehouse, *this, warehouse).first->second;
}

Owners::Owners(const Workers& workers, const std::string& warehouse, WorkerId except,
               const std::set<WorkerId>& avoided) {
  const auto gather = [&](auto counts) {
    const Workers::value_type* last_resort = nullptr;
    std::vector<const Workers::value_type*> set_aside;
    for (const auto& entry : workers) {
      const auto& [id, worker] = entry;
      if (id == except || !std::invoke(counts, worker) || worker.warehouse != warehouse) continue;
      if (!last_resort) last_resort = &entry;
      if (avoided.contains(id)) continue;
      worker.health.set_aside() ? set_aside.push_back(&entry) : Add(entry);
    }
    if (ids_.empty()) {
      for (const auto* entry : set_aside) Add(*entry);
    }
    exhausted_ = ids_.empty();
    // Only one, since they may be avoided because they cannot reach each other.
    if (ids_.empty() && last_resort) Add(*last_resort);
  };
  for (const auto& [id, worker] : workers) {
    if (worker.warming && worker.usable() && id != except && !avoided.contains(id)) warming_.push_back(id);
  }
  gather(&Worker::ready);
  if (ids_.empty()) gather(&Worker::usable);
}

bool Owners::Admits(WorkerId id) const {
  return std::ranges::binary_search(ids_, id) || std::ranges::binary_search(warming_, id);
}

void Owners::Add(const Workers::value_type& worker) {
  ids_.push_back(worker.first);
  seeds_.push_back(worker.second.seed);
  threads_ += worker.second.threads;
}

}  // namespace varve::schedule

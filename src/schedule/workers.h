#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/sabotage.h"
#include "base/time.h"
#include "placement/rendezvous.h"
#include "schedule/ledger.h"

namespace varve::schedule {

struct Worker {
  std::string name;
  std::string warehouse;
  std::string address;
  size_t threads = 1;
  uint64_t partition_bytes = 0;

  Instant last_heard;
  bool idle = false;           // For every coordinator's queries, as far as we know.
  bool has_long_work = false;  // Which does not count against being idle.
  bool warming = false;
  bool draining = false;
  bool silent = false;  // It had work and stopped speaking: paused, cut off or dead.

  bool usable() const { return !draining && !silent; }
  bool ready() const { return usable() && (!warming || Sabotaged("spare-warming")); }
};

// The workers that a coordinator has a link to.
using Workers = std::map<WorkerId, Worker>;

// Places files on the usable workers of one warehouse, so a missing worker's files go to their runners-up.
// Warming and `avoided` workers count only when there is no other.
class Owners {
 public:
  Owners(const Workers& workers, const std::string& warehouse, WorkerId except = kNobody,
         const std::set<WorkerId>& avoided = {}) {
    const auto gather = [&](auto counts) {
      const Workers::value_type* last_resort = nullptr;
      for (const auto& entry : workers) {
        const auto& [id, worker] = entry;
        if (id == except || !std::invoke(counts, worker) || worker.warehouse != warehouse) continue;
        if (!avoided.contains(id)) Add(entry);
        if (!last_resort) last_resort = &entry;
      }
      // Only one, since they may be avoided because they cannot reach each other.
      if (ids_.empty() && last_resort) Add(*last_resort);
    };
    gather(&Worker::ready);
    if (ids_.empty() && !Sabotaged("use-warming")) gather(&Worker::usable);
  }

  size_t size() const { return ids_.size(); }
  size_t threads() const { return threads_; }
  // These two give kNobody if there is no worker.
  WorkerId InTurn(uint64_t turn) const { return ids_.empty() ? kNobody : ids_[turn % ids_.size()]; }
  WorkerId Of(catalog::FileId file) const { return ids_.empty() ? kNobody : ids_[placement::Owner(file, seeds_)]; }

 private:
  void Add(const Workers::value_type& worker) {
    ids_.push_back(worker.first);
    seeds_.push_back(placement::SeedOf(worker.second.name));
    threads_ += worker.second.threads;
  }

  std::vector<WorkerId> ids_;
  std::vector<placement::WorkerSeed> seeds_;
  size_t threads_ = 0;
};

}  // namespace varve::schedule

#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/sabotage.h"
#include "base/time.h"
#include "coordinator/scan/ledger.h"
#include "placement/rendezvous.h"

namespace varve::coordinator {

struct Worker {
  std::string name;
  std::string warehouse;
  std::string address;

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
// Warming workers count only when there is no other.
class Owners {
 public:
  Owners(const Workers& workers, const std::string& warehouse, WorkerId except = kNobody) {
    const auto gather = [&](auto counts) {
      for (const auto& [id, worker] : workers) {
        if (id == except || !std::invoke(counts, worker) || worker.warehouse != warehouse) continue;
        ids_.push_back(id);
        seeds_.push_back(placement::SeedOf(worker.name));
      }
    };
    gather(&Worker::ready);
    if (ids_.empty() && !Sabotaged("use-warming")) gather(&Worker::usable);
  }

  size_t size() const { return ids_.size(); }
  // kNobody if there is no worker.
  WorkerId Of(catalog::FileId file) const { return ids_.empty() ? kNobody : ids_[placement::Owner(file, seeds_)]; }

 private:
  std::vector<WorkerId> ids_;
  std::vector<placement::WorkerSeed> seeds_;
};

}  // namespace varve::coordinator

#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "placement/rendezvous.h"
#include "schedule/cuts.h"
#include "schedule/health.h"
#include "schedule/ledger.h"
#include "schedule/thresholds.h"

namespace varve::schedule {

// What a coordinator knows of one worker.
struct Worker {
  std::string name;
  std::string warehouse;
  std::string address;
  size_t threads = 1;
  uint64_t partition_bytes = 0;
  placement::WorkerSeed seed = placement::SeedOf(name);

  uint64_t fetch_bytes_per_second = kAssumedBytesPerSecond;
  Instant link_free_at;  // Of what thieves will fetch.
  Instant hedge_after;   // Keeps hedges of its work within their budget.

  // As of `last_status`, and the last with what we have assigned since.
  double busy_threads = 0;
  double unit_us = 0;
  size_t waiting_units = 0;

  Instant last_status;
  Instant last_heard;
  Instant last_batch;
  bool idle = false;           // For every coordinator's queries, as far as we know.
  bool has_long_work = false;  // Which does not count against being idle.
  bool warming = false;
  bool draining = false;
  bool silent = false;   // It had work and stopped speaking: paused, cut off or dead.
  bool stalled = false;  // As it reports. Then it stays silent, whatever it says.
  Health health;

  bool probes_store = false;  // It has yet to answer.
  Instant reached_store_at;
  Instant missed_store_at;

  bool usable() const { return !draining && !silent; }
  bool ready() const;
  double Utilization(Instant now) const;
  // How long it would take to finish its short scans, with `more_units`.
  Duration TimeToFinish(size_t more_units) const;
};

struct Workers;

// Places files on the usable workers of one warehouse, so a missing worker's files go to their runners-up. Those that
// are set aside, `avoided` or warming count only when there is no other, and in that order.
class Owners {
 public:
  Owners(const Workers& workers, const std::string& warehouse, WorkerId except = kNobody,
         const std::set<WorkerId>& avoided = {});

  size_t size() const { return ids_.size(); }
  size_t threads() const { return threads_; }
  // There is no worker that is not avoided.
  bool exhausted() const { return exhausted_; }
  // Whether it may be given a file that it has a copy of. That holds for a warming worker too.
  bool Admits(WorkerId id) const;
  // These two give kNobody if there is no worker.
  WorkerId InTurn(uint64_t turn) const { return ids_.empty() ? kNobody : ids_[turn % ids_.size()]; }
  WorkerId Of(catalog::FileId file) const { return ids_.empty() ? kNobody : ids_[placement::Owner(file, seeds_)]; }

 private:
  void Add(const std::pair<const WorkerId, Worker>& worker);

  std::vector<WorkerId> ids_;
  std::vector<placement::WorkerSeed> seeds_;
  std::vector<WorkerId> warming_;
  size_t threads_ = 0;
  bool exhausted_ = true;
};

// The workers that a coordinator has a link to.
struct Workers : std::map<WorkerId, Worker> {
  using map::map;

  // Whether the warehouse has a worker, other than `avoided`, that is warming, or lately silent or lost.
  bool AwaitsOne(const std::string& warehouse, const std::set<WorkerId>& avoided, Instant now) const;
  // Those to ask now whether they reach the store: none if one just has.
  std::vector<WorkerId> TakeStoreProbes(const std::string& warehouse, Instant now);
  // Whether each has only missed the store since then, and no other is awaited.
  bool AllMissStore(const std::string& warehouse, Instant since, Instant now) const;

  // Gives those whose time aside is up another try. If then none is silent or on trial, it is calm.
  void Review(Instant now);
  // Whoever adds or removes a worker after a Review, or changes whether it is ready or set aside, must call this.
  void NoteChange() { calm_owners.reset(); }
  // While it is calm, a scan looks at no worker but those that it asks.
  bool is_calm() const { return calm_owners.has_value(); }
  Owners OwnersIn(const std::string& warehouse);

  struct Loss {
    std::string warehouse;
    Instant time;
  };
  std::map<std::string, Loss> lost;  // By name, until it is back.
  std::optional<Instant> last_loss;  // Of a worker, or of what one held for a query.
  Cuts cuts;
  std::optional<std::map<std::string, Owners>> calm_owners;  // By warehouse, as far as they were asked for.
};

}  // namespace varve::schedule

#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <vector>

#include "schedule/messages.pb.h"
#include "schedule/workers.h"

namespace varve::schedule {

// The file ID of a unit that stands for a long task which any worker can do as well as another.
inline constexpr catalog::FileId kUnownedFile = UINT64_MAX;

// Evens out the load that hashing leaves uneven: it has the hottest files or groups of a worker that stays busier than
// the others copied to quieter ones, one at a time, and knows who has which copy. Coordinators do not agree on this.
// They see the same loads and rank workers alike, so they mostly ask for the same copies, and each learns of the
// others' from the workers. No I/O and no lock.
class Balancer {
 public:
  struct Order {
    placement::Key key = 0;
    WorkerId from = kNobody;
    WorkerId to = kNobody;
  };

  void NoteWork(WorkerId worker, placement::Key key, Duration time);
  void NoteCopies(WorkerId worker, const pb::Copies& copies, Instant now);
  void Forget(WorkerId worker);
  // Empty but once a period.
  std::vector<Order> Plan(const Workers& workers, Instant now);

  // Besides its owner.
  std::span<const WorkerId> HoldersOf(placement::Key key) const;

  // Gives a scan's unowned unit to the worker that has the fewest such for each thread, until it is placed again or
  // ends.
  WorkerId PlaceTask(uint64_t scan, const Workers& workers, const Owners& owners);
  void EndTask(uint64_t scan) { tasks_.erase(scan); }

 private:
  struct Account {
    absl::flat_hash_map<placement::Key, Duration> heat;  // Older work counts for less.
    pb::Copies copies;
    Instant ask_after;
    double lasting_unevenness = 1;  // A running mean of its load over its warehouse's, since it last gave a group.
  };
  struct Load {
    double utilization = 0;
    WorkerId id = kNobody;
    const Worker* worker = nullptr;
  };

  void PlanWarehouse(std::vector<Load> loads, Instant now, std::vector<Order>& orders);
  // Zero while an earlier copy has yet to show its effect, or if no key matters.
  placement::Key KeyToCopy(const Account& account) const;
  void Unlist(WorkerId worker);
  void Cool(Instant now);

  std::map<WorkerId, Account> accounts_;
  absl::flat_hash_map<placement::Key, std::vector<WorkerId>> holders_;
  std::map<placement::Key, Instant> settling_until_;
  std::map<uint64_t, WorkerId> tasks_;
  Instant next_plan_;
};

}  // namespace varve::schedule

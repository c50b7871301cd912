#pragma once

#include <memory>
#include <optional>

#include "base/cancel.h"
#include "meta/effects.h"
#include "meta/format.h"
#include "meta/store_calls.h"
#include "meta/task.h"

// Reads do not ask the store, so replicas that have been replaced could go on answering them. A take-over therefore
// leaves a notice in the store. Replicas answer only while they have lately found none, and new ones wait that out.
// Each look also makes sure that the store has not been restored meanwhile.
namespace varve::meta {

// Whether this replica may answer reads.
class Tenure {
 public:
  explicit Tenure(StoreCalls& calls) : calls_(calls) {}

  void Tick(Clocks clocks, Slot head);
  bool Holds(Clocks clocks, Slot head) const;
  // The store does not answer. Reads go on all the same, since that is nearly always an outage.
  bool is_blind() const { return is_blind_; }
  // The last slot that is known to change the replica set.
  Slot noticed() const { return noticed_; }

 private:
  Task Look(Clocks began, Slot head);

  StoreCalls& calls_;
  std::optional<Clocks> renewed_;
  Clocks last_tick_;
  Instant waiting_since_;
  bool is_blind_ = false;
  Slot noticed_ = 0;
  Task look_;
};

// A follower's own look for notices, on behalf of replicas that are blind. It may reach the store when they do not.
class Lookout {
 public:
  explicit Lookout(StoreCalls& calls) : calls_(calls) {}
  // In an outage there is always a look under way, which must not hold up the node's end.
  ~Lookout() { cancel_->Cancel(Error(sqlstate::kShutdown, "shutting down")); }

  void HeardBlindReplica(Instant now, Slot head);
  // Whether a replica that has come no further has been replaced.
  bool Outdates(Slot head) const { return head < noticed_; }

 private:
  Task Look(Slot head);

  StoreCalls& calls_;
  const std::shared_ptr<Cancellation> cancel_ = std::make_shared<Cancellation>();
  Instant next_look_;
  Slot noticed_ = 0;
  Task look_;
};

// A new replica's wait for the tenure of the old ones to end.
class Succession {
 public:
  explicit Succession(StoreCalls& calls) : calls_(calls) {}

  // Leaves the notice of `slot`, which changed the set.
  bool IsOver(Instant now, Slot slot);
  // An old replica runs, and cannot see the notice.
  void PutOff(Instant now);

 private:
  Task LeaveNotice(Slot slot);

  StoreCalls& calls_;
  std::optional<Instant> since_;
  bool has_begun_ = false;
  Task notice_;
};

}  // namespace varve::meta

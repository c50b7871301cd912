#pragma once

#include <mutex>
#include <set>

#include "coordinator/upkeep/check_plan.h"
#include "coordinator/upkeep/visit.h"
#include "sql/engine/summary_check.h"

namespace varve::coordinator {

// Whether that piece of the state equals a fresh build. Otherwise it also reports the bug.
bool IsRight(const sql::SummaryTarget& target, const catalog::DerivedSet& set, const catalog::DerivedPart& state,
             const sql::CheckedPiece& piece);

// A step computes a state from the one before, so one mistake would last. This computes a random piece of a new state
// again now and then, and takes a state that proves wrong out of service with all its kin. Thread-safe.
class StateChecker {
 public:
  StateChecker(const Services& services, store::ObjectStore& store) : services_(services), store_(store) {}

  // Checks one piece of a summary of these tables, if it is time to. Only one thread may call it.
  void CheckIfDue(const std::vector<catalog::TableId>& tables, const Cancellation& cancel);

  // Drops all states that come from the same build as this one.
  void Condemn(const catalog::DerivedSet& set, const catalog::DerivedPart& state, const Cancellation& cancel);
  // A step that was under way may add such a state later, and that must be dropped too.
  bool IsCondemned(const catalog::DerivedPart& part) const;

 private:
  void Check(catalog::TableId table, catalog::DefinitionId summary, const Cancellation& cancel);

  const Services& services_;
  store::ObjectStore& store_;
  CheckPlan plan_{Now()};
  catalog::PartId last_seen_ = 0;  // Only later states are checked, so that an idle cluster stays idle.

  mutable std::mutex mutex_;      // It guards `condemned_`.
  std::set<uint64_t> condemned_;  // These are IDs of builds.
};

}  // namespace varve::coordinator

#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "coordinator/transaction/transaction.h"
#include "coordinator/upkeep/state_maker.h"

namespace varve::coordinator {

// Has a write bring the next states of the summaries that it would outdate, so that no query has to read rows after it.
// It does so only for summaries that this coordinator's queries have lately wanted, and never for a plain load into
// their own table. Thread-safe.
class StatePreparer {
 public:
  StatePreparer(const Services& services, store::ObjectStore& store, SummaryPlanner& planner,
                sql::ClassMaps& class_maps)
      : services_(services), store_(store), planner_(planner), class_maps_(class_maps) {}

  // Call it when all of the transaction is staged, and hold the result until the commit has ended. It takes at most 15
  // s, and at most half of the time that is left until `deadline`. It never throws: a write that lacks its states only
  // costs queries time until SummaryKeeper has caught up. Nor does the writer learn of any error, which could quote
  // rows that policies hide from her.
  std::shared_ptr<void> Prepare(Transaction& work, std::optional<Instant> deadline, const Cancellation& cancel);

 private:
  using Outdated = std::map<catalog::TableId, std::set<catalog::DefinitionId>>;

  Outdated OutdatedBy(const Transaction& work) const;
  // Two writes that prepare the same summary at once would each miss the other's change, so they take turns. This gives
  // null if the turn does not come in time, or too many wait for it.
  std::shared_ptr<void> AwaitTurn(const Outdated& outdated, const Cancellation& cancel);
  void Step(Transaction& work, const Outdated& outdated, const Cancellation& cancel);

  const Services& services_;
  store::ObjectStore& store_;
  SummaryPlanner& planner_;
  sql::ClassMaps& class_maps_;

  std::mutex mutex_;  // It guards the next two.
  std::set<catalog::TableId> preparing_;
  size_t waiting_ = 0;
  std::condition_variable_any turn_ended_;
};

}  // namespace varve::coordinator

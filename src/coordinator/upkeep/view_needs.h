#pragma once

#include <map>
#include <mutex>

#include "coordinator/services/services.h"
#include "coordinator/upkeep/claims.h"

namespace varve::coordinator {

// The summaries that materialized views need. Each view is planned by itself, within a time limit, and its failure
// stays with it: any user can make a view that is broken or slow. Thread-safe.
class ViewNeeds {
 public:
  explicit ViewNeeds(const Services& services) : services_(services) {}

  // Plans views again if the schema has changed. After some seconds it leaves the rest to the next call.
  void Follow(const Cancellation& cancel) { Plan(nullptr, cancel); }
  // The same for all the views that read this table.
  void FollowReadersOf(const catalog::TableName& table, const Cancellation& cancel) { Plan(&table, cancel); }

  Definitions For(catalog::TableId table) const;
  // False while a view has not been planned yet, so that the summaries which it had before a restart must stay.
  bool AreKnown() const;

 private:
  using Needs = std::map<catalog::TableId, Definitions>;
  struct View {
    Needs needs;
    bool is_known = false;
    uint64_t schema = 0;  // A hash of what the needs rest on.
    int failures = 0;     // In a row.
    Instant next_try;
  };

  void Plan(const catalog::TableName* read, const Cancellation& cancel);
  void PlanView(const catalog::TableDefinition& view, const std::shared_ptr<catalog::Snapshot>& snapshot,
                uint64_t schema, const Cancellation& cancel);

  const Services& services_;
  mutable std::mutex mutex_;
  std::map<catalog::TableId, View> views_;
  catalog::Version listed_at_ = 0;
};

}  // namespace varve::coordinator

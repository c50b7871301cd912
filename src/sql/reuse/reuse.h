#pragma once

#include <functional>
#include <memory>

#include "sql/reuse/partial_cache.h"
#include "sql/reuse/result_cache.h"
#include "sql/reuse/reuse_key.h"
#include "sql/run/execution.h"

namespace varve::sql {

// What a coordinator keeps from one statement for the next. Thread-safe.
class Reuse {
 public:
  // Plans the statement in the workspace.
  using Planner = std::function<std::unique_ptr<Execution>(Workspace&)>;

  explicit Reuse(size_t capacity_bytes);

  static bool IsAllowed(const StatementContext& context);
  // Before planning: lets the statement's aggregates use and keep partial results.
  void UsePartials(Workspace& workspace) { Watch(workspace); }
  // The rows of the statement with this key: kept ones, those of an execution under way, or new ones.
  std::unique_ptr<Cursor> Answer(const ReuseKey& key, std::unique_ptr<Workspace> workspace, const Planner& plan);

 private:
  class ReusingExchange;
  struct Watchers {
    std::shared_ptr<RecordingSnapshot> snapshot;
    std::shared_ptr<ReusingExchange> exchange;
  };

  Watchers Watch(Workspace& workspace);

  ResultCache results_;
  PartialCache partials_;
};

}  // namespace varve::sql

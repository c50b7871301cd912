#pragma once

#include <memory>
#include <mutex>

#include "coordinator/system/query_log.h"
#include "pgtypes/values.h"

namespace varve::coordinator {

// The statement that a session's cancel request would end. Thread-safe.
class CurrentRun {
 public:
  // `explain` may put another error in the place of a statement's.
  explicit CurrentRun(std::function<Error(Error)> explain) : explain_(std::move(explain)) {}

  Error Explain(Error error) const { return explain_(std::move(error)); }
  void Set(std::shared_ptr<QueryRun> run);
  void Cancel(Error reason);

 private:
  const std::function<Error(Error)> explain_;
  std::mutex mutex_;
  std::shared_ptr<QueryRun> run_;
};

// What is left of a statement's timeout. It runs only while the server works, not while it waits for the client.
struct TimeBudget {
  Duration left{};         // Zero for no limit, and below zero if it was used up before the work began.
  bool is_exempt = false;  // A control statement is not refused for the coordinator's load either.
};

// Runs `work` for the statement: cancelable, within its budget, and with a failure recorded in sys.queries.
void WorkFor(const std::shared_ptr<QueryRun>& run, CurrentRun& current, TimeBudget& budget,
             const std::function<void()>& work);

// Does WorkFor for each read of `rows`, and ends the run with them. `current` must outlive the result.
// Each later part that the client asks for has a new `timeout`.
std::unique_ptr<pgtypes::Rows> TrackRows(std::unique_ptr<pgtypes::Rows> rows, std::shared_ptr<QueryRun> run,
                                         CurrentRun& current, TimeBudget budget, std::function<Duration()> timeout);

}  // namespace varve::coordinator

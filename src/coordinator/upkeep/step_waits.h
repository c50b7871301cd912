#pragma once

#include <atomic>

#include "coordinator/services/services.h"
#include "coordinator/upkeep/row_turns.h"
#include "sql/derived/derived_use.h"

namespace varve::coordinator {

// Has dear queries wait for the step of a summary that lags, until RowTurns lets them read rows. Any coordinator may be
// taking that step, so this only watches the catalog. Thread-safe.
class StepWaits {
 public:
  explicit StepWaits(const Services& services) : services_(services) {}

  // All waits of the statement end within 20 s, and within half of the time that it has left at the first.
  sql::AwaitStep For(std::shared_ptr<QueryRun> run, std::string warehouse);

 private:
  std::shared_ptr<const catalog::DerivedFiles> Await(const sql::Lag& lag, QueryRun& run, const std::string& warehouse,
                                                     Instant deadline);
  // Returns null unless one of the summaries serves by now.
  std::shared_ptr<const catalog::DerivedFiles> FilesThatServe(const sql::Lag& lag) const;
  // Whether upkeep can be expected to bring a further state of one of the summaries.
  bool IsStepDue(const sql::Lag& lag);
  // Returns this coordinator's share of the warehouse's threads.
  double ThreadsOf(const std::string& warehouse) const;

  const Services& services_;
  RowTurns turns_;
  std::atomic<size_t> waiting_ = 0;
};

}  // namespace varve::coordinator

#include "coordinator/upkeep/step_waits.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "base/memory/tally.h"
#include "base/metrics.h"
#include "catalog/state/state.h"
#include "coordinator/upkeep/summary_plan.h"
#include "coordinator/upkeep/table_plan.h"
#include "sql/summary/states.h"

namespace varve::coordinator {
namespace {

constexpr Duration kLongestWait = 20s;
constexpr Duration kTick = 50ms;
// Each holds a plan, and one of the statements' threads, of which a coordinator has one for each MB.
constexpr size_t kBytesForEachWaiting = 8 << 20;
constexpr size_t kMostWaiting = 512;

}  // namespace

sql::AwaitStep StepWaits::For(std::shared_ptr<QueryRun> run, std::string warehouse) {
  return [this, run = std::move(run), warehouse = std::move(warehouse),
          deadline = std::optional<Instant>()](const sql::Lag& lag) mutable {
    if (!deadline) deadline = Now() + std::min(kLongestWait, (run->deadline().value_or(Instant::max()) - Now()) / 2);
    return lag.rows < RowTurns::kFewestRows ? nullptr : Await(lag, *run, warehouse, *deadline);
  };
}

std::shared_ptr<const catalog::DerivedFiles> StepWaits::Await(const sql::Lag& lag, QueryRun& run,
                                                              const std::string& warehouse, Instant deadline) {
  static metrics::Counter waits("summary_waits_total",
                                "Scans that waited for a summary's step, and did not read rows at once");
  static metrics::Counter spared("summary_caught_up_scans_total",
                                 "Scans for which a lagging summary caught up in time");
  // This comes first, so that a step which has just ended is not missed. A later step may pass over the statement's
  // version, but all that waited for it must still not read rows at once.
  const bool is_due = IsStepDue(lag);
  const bool has_room = ++waiting_ <= std::min<size_t>(memory::totals.limit / kBytesForEachWaiting, kMostWaiting);
  const absl::Cleanup leave = [&] { --waiting_; };
  const double threads = ThreadsOf(warehouse);
  for (bool is_first = true;; is_first = false) {
    if (auto files = FilesThatServe(lag)) {
      spared.Add();
      return files;
    }
    if (!is_due || turns_.TryToTake(warehouse, lag.rows, threads, Now()) || !has_room || Now() >= deadline)
      return nullptr;
    if (is_first) {
      waits.Add();
      // As part of its warehouse's backlog, it would have cheap queries refused.
      run.ticket().SetAway(true);
    }
    std::this_thread::sleep_for(kTick);
    run.cancel()->ThrowIfCanceled();
  }
}

std::shared_ptr<const catalog::DerivedFiles> StepWaits::FilesThatServe(const sql::Lag& lag) const {
  auto files = services_.meta.PinDerived();
  const auto serves = [&](catalog::DefinitionId id) {
    return files->sets().contains(id) && lag.serves(*files->sets().at(id));
  };
  return std::ranges::any_of(lag.summaries, serves) ? files : nullptr;
}

bool StepWaits::IsStepDue(const sql::Lag& lag) {
  const catalog::Catalog catalog = services_.meta.CopyCatalog();
  const auto table = NewestOf(catalog, lag.table);
  const auto& sets = catalog.state().derived->sets();
  return table && std::ranges::any_of(lag.summaries, [&](catalog::DefinitionId id) {
           const auto set = sets.find(id);
           if (set == sets.end() || sql::ServingState(*set->second, *table, NewestLookedUp(catalog))) return false;
           const catalog::DerivedPart* latest = sql::LatestState(*set->second, lag.table);
           return latest != nullptr && turns_.IsExpected(id, lag.table, latest->stored.id(), Now());
         });
}

double StepWaits::ThreadsOf(const std::string& warehouse) const {
  double threads = 0;
  double coordinators = 0;
  for (const auto roster = services_.cluster.roster(); const placement::pb::Member& member : roster->members) {
    if (member.role() == placement::pb::Member::COORDINATOR) ++coordinators;
    if (member.warehouse() == warehouse) threads += member.threads();
  }
  return std::max(threads, 1.0) / std::max(coordinators, 1.0);
}

}  // namespace varve::coordinator

#pragma once

#include <condition_variable>
#include <mutex>
#include <set>
#include <thread>

#include "base/thread_pool.h"
#include "coordinator/services/overload_pause.h"
#include "coordinator/upkeep/build_failures.h"
#include "coordinator/upkeep/damage_reports.h"
#include "coordinator/upkeep/running_builds.h"
#include "coordinator/upkeep/state_checker.h"
#include "coordinator/upkeep/state_maker.h"
#include "coordinator/upkeep/upkeep_planner.h"

namespace varve::coordinator {

// Keeps the summaries of this coordinator's tables at the newest version, by carrying out what SummaryPlanner says they
// need. Each table has a lane for the summaries that lag, one for the steps of the others, and one that begins its
// builds, of which several run at once. A state is true whoever commits it and when, so two coordinators that work on
// one table only waste work. Thread-safe.
class SummaryKeeper {
 public:
  struct Colleagues {
    SummaryPlanner& planner;
    UpkeepPlanner& pace;
    BuildFailures& failures;
    DamageReports& damage;
    sql::ClassMaps& class_maps;
  };

  SummaryKeeper(const Services& services, store::ObjectStore& store, Colleagues colleagues)
      : services_(services), store_(store), with_(colleagues) {}
  ~SummaryKeeper() { Stop(); }

  void Start();
  void Stop();
  // These are the tables that it keeps from now on.
  void SetTables(std::vector<catalog::TableId> tables);

  // For OPTIMIZE: leads each summary that the table claims to its present rows, and folds all masks away.
  void Complete(catalog::TableId table, const std::string& warehouse, const Cancellation& cancel);

 private:
  static constexpr size_t kMostBuilds = 12;  // Of all tables together.

  enum class Lane : uint8_t { kCatchingUp, kSteps, kBuilds };
  using Need = SummaryPlanner::Need;
  struct Round;
  struct Builds;
  using Summaries = std::set<catalog::DefinitionId>;

  // How summaries are led to a version.
  struct Way {
    Pace pace = Pace::kHurried;
    Folding folding = Folding::kTiny;
    const catalog::Table* held = nullptr;  // See StateMaker::Step.
    catalog::Version passed = 0;           // No step stops at a version up to this one.
  };

  struct TooFar {
    Summaries summaries;
    std::set<catalog::Version> stops;  // Each of the summaries has one.
  };

  void Watch(const std::stop_token& stop);
  void CheckStates(const std::stop_token& stop);
  void Look(catalog::TableId table, const catalog::Catalog& catalog);
  // Runs `work` in the background, unless the lane is taken.
  void Begin(catalog::TableId table, Lane lane, std::function<void()> work);
  Round BeginRound(catalog::TableId table, const std::string& warehouse, bool is_complete, const Cancellation& cancel,
                   std::optional<catalog::Version> as_of = {});
  // Leads the summaries to the round's version.
  void Step(const Round& round, const Summaries& summaries, const Way& way);
  // The same in one step each. It returns those for which that is too far.
  TooFar TryToStep(const Round& round, const Summaries& summaries, const Way& way);
  // Leads them to the version halfway, and then to the visit's. That is the newest again, unless it is of the past.
  void StepInHalves(const Visit& visit, const TooFar& too_far, const Way& way);
  // Those that need many steps go on among the builds, so that others do not wait for them.
  void CatchUp(catalog::TableId table, const Summaries& lagging);
  // Begins those of the builds that are still needed, in this order, as places become free and until its round has
  // aged.
  void BeginBuilds(catalog::TableId table, std::vector<catalog::DefinitionId> wanted, bool are_minor);
  void Build(Builds& builds, const catalog::DerivedSet& set);
  // Calls `make`, and commits the state or notes why there is none. Returns whether it has committed one. `from` is
  // null for a build.
  bool Attempt(const Round& round, const catalog::DerivedSet& set, const catalog::DerivedPart* from,
               const std::function<StateMaker::Made()>& make);

  const Services& services_;
  store::ObjectStore& store_;
  const Colleagues with_;
  Cancellation stopping_;
  StateChecker checker_{services_, store_};
  OverloadPause tail_steps_;
  OverloadPause minor_builds_;

  std::mutex mutex_;  // It guards the next two.
  std::vector<catalog::TableId> tables_;
  std::set<std::pair<catalog::TableId, Lane>> taken_;
  std::condition_variable_any changed_;
  load::Turns turns_of_builds_;
  RunningBuilds builds_{kMostBuilds};
  std::optional<ThreadPool> lanes_;
  std::jthread watcher_;
  std::jthread checking_;
};

}  // namespace varve::coordinator

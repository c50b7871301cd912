#include "coordinator/upkeep/summary_keeper.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/fallback.h"
#include "base/in_parallel.h"
#include "base/metrics.h"
#include "catalog/state/state.h"
#include "coordinator/compaction/compaction.h"
#include "coordinator/upkeep/table_plan.h"

namespace varve::coordinator {
namespace {

using catalog::DefinitionId;
using catalog::DerivedSet;
using catalog::TableId;

constexpr auto kSummary = catalog::pb::DerivedDefinition::SUMMARY;
// So often it looks for new commits, which is cheap. Without one it looks at the tables only for what time brings.
constexpr Duration kTick = 50ms;
constexpr Duration kLongestRest = 1s;
// After a look at the tables it rests for this multiple of its CPU time, since they may be many.
constexpr int kRestForEachLook = 20;
constexpr size_t kMostLanes = 12;
constexpr size_t kMostStepsAtOnce = 12;
// Each build has stretches in which it waits for one query, or for the store. With many, the first would serve later.
constexpr size_t kMostBuildsAtOnce = 4;
// Later builds get a newer version, whose files are likelier to be cached, and may follow a newer choice.
constexpr Duration kLongestRoundOfBuilds = 15s;
constexpr Duration kRestBesideSort = 3s;
// An OPTIMIZE folds a few million cells in each pass.
constexpr int kMostPasses = 64;

void InBackground(const std::function<void()>& work) {
  try {
    work();
  } catch (...) {
    NoteFallback("upkeep", CurrentError(), Expected::kFaultsAndRefusals);
    spdlog::debug("no upkeep of summaries for now: {}", CurrentError().what());
  }
}

bool HaveSameOrder(const catalog::Table& one, const catalog::Table& other) {
  const catalog::pb::TableOptions& first = one.definition().options;
  const catalog::pb::TableOptions& second = other.definition().options;
  return std::ranges::equal(first.cluster_by(), second.cluster_by()) &&
         first.period().SerializeAsString() == second.period().SerializeAsString();
}

}  // namespace

// One pinned version of a table, with the states that existed before it was pinned. So none of them is of a later one,
// unless the visit is of the past.
struct SummaryKeeper::Round {
  std::vector<const DerivedSet*> Sets() const { return registry->SetsFor(visit.table->definition(), kSummary); }

  const catalog::DerivedPart* StartOf(const DerivedSet& set) const {
    const catalog::DerivedPart* state = StateToStepFrom(set, *visit.table, LookedUp());
    return state != nullptr && visit.as_of && LatestVersionIn(state->stored.state()) > *visit.as_of ? nullptr : state;
  }

  catalog::Version version() const { return visit.as_of.value_or(visit.snapshot->version()); }
  catalog::FindLookedUp LookedUp() const { return LookedUpIn(*visit.snapshot, visit.as_of); }

  std::vector<StateMaker::Start> Starts() const {
    std::vector<StateMaker::Start> starts;
    for (const DerivedSet* set : Sets()) {
      if (const catalog::DerivedPart* state = StartOf(*set)) starts.emplace_back(*set, *state);
    }
    return starts;
  }

  bool IsDeclared(const DerivedSet& set) const {
    const auto claims = registry->ClaimsOf(visit.table->definition().id);
    return !std::ranges::find(claims, set.id, &catalog::DerivedFiles::Claim::definition)->is_chosen;
  }

  std::shared_ptr<const catalog::DerivedFiles> registry;
  std::unique_ptr<meta::Upload> upload;
  Visit visit;
};

// What the builds of one round share, above all their searches for spreads. `sets` are the round's, and not empty.
struct SummaryKeeper::Builds {
  Builds(SummaryKeeper& keeper, Round of_round, const std::vector<const DerivedSet*>& sets, bool minor)
      : round(std::move(of_round)),
        are_minor(minor),
        pace(PaceOf(keeper.with_.pace, *sets.front())),
        room{round.visit.is_complete ? own_turns : keeper.turns_of_builds_,
             keeper.with_.pace.AllowanceFor(table(), round.visit.is_complete, !minor, round.visit.Threads(), Now())
                 .summary_jobs,
             round.visit.OperatorBytes() / 2},
        maker(round.visit, pace, keeper.with_.class_maps, StatesWithFacts()) {
    for (const DerivedSet* set : sets) unbuilt.push_back(&sql::SummaryOf(*set));
  }

  TableId table() const { return round.visit.table->definition().id; }
  size_t at_once() const { return std::clamp<size_t>(room.queries / 2, 1, kMostBuildsAtOnce); }

  // Queries that lack a chosen summary can take all cores, and would then keep it from being built.
  Pace PaceOf(const UpkeepPlanner& planner, const DerivedSet& first) const {
    if (round.visit.is_complete || round.IsDeclared(first)) return Pace::kAsQueries;
    return !are_minor && planner.HurryOf(table(), Now()) == Hurry::kBeforeQueries ? Pace::kBeforeQueries
                                                                                  : Pace::kHurried;
  }

  std::vector<StateMaker::Start> StatesWithFacts() const {
    const auto is_of_use = [&](const auto& other) { return !round.visit.is_complete || !HasLocalSpreads(other.state); };
    return round.Starts() | std::views::filter(is_of_use) | std::ranges::to<std::vector>();
  }

  const Round round;
  const bool are_minor;
  const Pace pace;
  load::Turns own_turns;  // An OPTIMIZE may run on another warehouse.
  const StateMaker::Room room;
  StateMaker maker;
  std::vector<const sql::pb::Summary*> unbuilt;
};

void SummaryKeeper::Start() {
  lanes_.emplace(kMostLanes);
  watcher_ = std::jthread(std::bind_front(&SummaryKeeper::Watch, this));
  checking_ = std::jthread(std::bind_front(&SummaryKeeper::CheckStates, this));
}

void SummaryKeeper::Stop() {
  stopping_.Cancel(Error(sqlstate::kShutdown, "shutting down"));
  watcher_ = {};
  checking_ = {};
  lanes_.reset();
  builds_.Stop();
}

void SummaryKeeper::SetTables(std::vector<TableId> tables) {
  const std::lock_guard lock(mutex_);
  tables_ = std::move(tables);
}

void SummaryKeeper::Watch(const std::stop_token& stop) {
  std::tuple<catalog::Version, uint64_t, size_t> last_seen;
  Instant next_look;
  for (Duration rest = kTick; !stop.stop_requested();) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, std::exchange(rest, kTick), [] { return false; });
    if (tables_.empty()) continue;
    lock.unlock();
    InBackground([&] {
      const catalog::Catalog catalog = services_.meta.CopyCatalog();
      lock.lock();
      const std::vector<TableId> tables = tables_;
      const std::tuple seen(catalog.version(), catalog.state().derived->revision(), taken_.size());
      lock.unlock();
      if (std::exchange(last_seen, seen) == seen && Now() < next_look) return;
      next_look = Now() + kLongestRest;
      const Duration cpu_before = ThreadCpuTime();
      with_.planner.KeepOnly(*catalog.state().derived);
      for (const TableId table : tables) Look(table, catalog);
      rest = std::max(kTick, kRestForEachLook * (ThreadCpuTime() - cpu_before));
    });
  }
}

void SummaryKeeper::CheckStates(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, kLongestRest, [] { return false; });
    const std::vector<TableId> tables = tables_;
    lock.unlock();
    InBackground([&] { checker_.CheckIfDue(tables, stopping_); });
  }
}

void SummaryKeeper::Look(TableId id, const catalog::Catalog& catalog) {
  const auto table = NewestOf(catalog, id);
  if (!table) return;
  const Transition transition = with_.pace.TransitionOf(id);
  const auto gain_of = [&](DefinitionId set) { return transition.gains.contains(set) ? transition.gains.at(set) : 0; };
  Summaries to_step;
  Summaries lagging;
  std::vector<DefinitionId> to_build;
  const RunningBuilds::Keys running = builds_.KeysOf(id);
  catalog::pb::DerivedChange drops;
  for (const DerivedSet* set : catalog.state().derived->SetsFor(table->definition(), kSummary)) {
    const bool is_paused = with_.failures.IsPaused({set->id, id});
    for (const catalog::PartId part :
         StatesToDrop(*set, id, catalog, is_paused || with_.planner.WasBlocked(set->id, id)))
      drops.add_drop_parts(part);
    for (const auto& [part, state] : set->parts) {
      if (checker_.IsCondemned(*state)) drops.add_drop_parts(part);
    }
    if (is_paused) continue;
    const Need need = with_.planner.NeedOf(*set, *table, NewestLookedUp(catalog), catalog.version(), Now());
    const bool is_being_built = running.contains({set->id, BuildFailures::kWholeSet});
    if (need == Need::kStepSoon) to_step.insert(set->id);
    if (need == Need::kStepNow && !is_being_built) lagging.insert(set->id);
    const bool may_build = with_.pace.MayBuild(id, set->id, Now()) && !transition.retiring.contains(set->id) &&
                           (!transition.minor.contains(set->id) || with_.pace.HasCredit(Now()));
    if (need == Need::kBuild && may_build && !is_being_built) to_build.push_back(set->id);
  }
  if (!lagging.empty()) Begin(id, Lane::kCatchingUp, [=, this] { CatchUp(id, lagging); });
  if (!to_step.empty() || drops.drop_parts_size() > 0) {
    Begin(id, Lane::kSteps, [=, this] {
      if (!to_step.empty() && tail_steps_.MayBegin(services_, id))
        Step(BeginRound(id, catalog::kDefaultWarehouse, false, stopping_), to_step,
             {Pace::kAsQueries, Folding::kUsual});
      CommitDerived(services_.meta, drops, stopping_);
    });
  }
  if (to_build.empty()) return;
  const auto is_minor = [&](DefinitionId set) { return transition.minor.contains(set); };
  std::ranges::stable_sort(to_build, {}, [&](DefinitionId set) { return std::pair(is_minor(set), -gain_of(set)); });
  // Each minor one is charged before the next may begin.
  to_build.erase(std::ranges::find_if(to_build.begin() + 1, to_build.end(), is_minor), to_build.end());
  const bool are_minor = is_minor(to_build.front());
  if (are_minor && !running.empty()) return;
  Begin(id, Lane::kBuilds, [=, this] { BeginBuilds(id, to_build, are_minor); });
}

void SummaryKeeper::Begin(TableId table, Lane lane, std::function<void()> work) {
  if (const std::lock_guard lock(mutex_); !taken_.emplace(table, lane).second) return;
  lanes_->Submit([=, this, work = std::move(work)] {
    const Instant began = Now();
    InBackground(work);
    // Work that ends at once, as while the store is away, must not be begun again at once.
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stopping_.token(), began + 4 * kTick - Now(), [] { return false; });
    taken_.erase({table, lane});
    changed_.notify_all();
  });
}

SummaryKeeper::Round SummaryKeeper::BeginRound(TableId table, const std::string& warehouse, bool is_complete,
                                               const Cancellation& cancel, std::optional<catalog::Version> as_of) {
  auto registry = services_.meta.PinDerived();
  Round round{std::move(registry), services_.meta.BeginUpload(), Visit::Of(services_, store_, table, cancel, as_of)};
  round.visit.warehouse = warehouse;
  round.visit.is_complete = is_complete;
  round.visit.upload = round.upload.get();
  return round;
}

void SummaryKeeper::Step(const Round& round, const Summaries& summaries, const Way& way) {
  const TooFar too_far = TryToStep(round, summaries, way);
  if (!too_far.summaries.empty()) StepInHalves(round.visit, too_far, way);
}

SummaryKeeper::TooFar SummaryKeeper::TryToStep(const Round& round, const Summaries& summaries, const Way& way) {
  const Visit& visit = round.visit;
  std::vector<StateMaker::Start> starts;
  std::vector<std::vector<catalog::Version>> stops;
  for (const catalog::Catalog catalog = services_.meta.CopyCatalog(); const StateMaker::Start& start : round.Starts()) {
    const catalog::pb::StateName& name = start.state.stored.state();
    const bool is_there = way.folding == Folding::kTiny && catalog::Serves(name, *visit.table, round.LookedUp());
    if (!summaries.contains(start.set.id) || is_there) continue;
    const bool is_own = name.table_id() == visit.table->definition().id;
    auto& own = stops.emplace_back(StopsOnTheWay(name, catalog, round.version()));
    std::erase_if(own, [&](catalog::Version stop) { return stop <= way.passed || !is_own; });
    starts.emplace_back(start.set, start.state, !own.empty());
  }
  std::mutex mutex;
  TooFar too_far;
  StateMaker maker(visit, way.pace, with_.class_maps, starts);
  InParallel(starts.size(), kMostStepsAtOnce, [&](size_t index, size_t) {
    const StateMaker::Start& start = starts[index];
    Attempt(round, start.set, &start.state, [&] {
      StateMaker::Made made = maker.Step(start, way.folding, way.held);
      if (!made && made.error().obstacle == StateMaker::Obstacle::kTooFar) {
        const std::lock_guard lock(mutex);
        too_far.summaries.insert(start.set.id);
        too_far.stops.insert_range(stops[index]);
      }
      return made;
    });
  });
  return too_far;
}

void SummaryKeeper::StepInHalves(const Visit& visit, const TooFar& too_far, const Way& way) {
  static metrics::Counter halved("summary_halved_steps_total", "Steps of summaries that went halfway first");
  halved.Add(too_far.summaries.size());
  const auto round_at = [&](std::optional<catalog::Version> as_of) {
    return BeginRound(visit.table->definition().id, visit.warehouse, visit.is_complete, visit.cancel, as_of);
  };
  const catalog::Version halfway = *std::next(too_far.stops.begin(), std::ssize(too_far.stops) / 2);
  Step(round_at(halfway), too_far.summaries, {way.pace, Folding::kTiny, way.held, way.passed});
  Step(round_at(visit.as_of), too_far.summaries, {way.pace, way.folding, way.held, halfway});
}

void SummaryKeeper::CatchUp(TableId table, const Summaries& lagging) {
  const auto round = std::make_shared<const Round>(BeginRound(table, catalog::kDefaultWarehouse, false, stopping_));
  // Queries read rows until these steps have ended. Going before those would hold up the served ones too.
  const Way way{.pace = Pace::kHurried};
  const TooFar too_far = TryToStep(*round, lagging, way);
  RunningBuilds::Keys keys;
  for (const DefinitionId set : too_far.summaries) keys.emplace(set, BuildFailures::kWholeSet);
  if (!keys.empty())
    builds_.Begin(table, std::move(keys),
                  [=, this] { InBackground([&] { StepInHalves(round->visit, too_far, way); }); });
}

void SummaryKeeper::BeginBuilds(TableId table, std::vector<DefinitionId> wanted, bool are_minor) {
  // An OPTIMIZE is building the same.
  if (services_.optimized_tables.AnyContains(table, services_.cluster)) return;
  if (are_minor && !minor_builds_.MayBegin(services_, table)) return;
  const RunningBuilds::Keys running = builds_.KeysOf(table);
  std::erase_if(wanted, [&](DefinitionId set) { return running.contains({set, BuildFailures::kWholeSet}); });
  Round round = BeginRound(table, catalog::kDefaultWarehouse, false, stopping_);
  const std::vector<const DerivedSet*> claimed = round.Sets();
  std::vector<const DerivedSet*> sets;
  for (const DefinitionId id : wanted) {
    const auto set = std::ranges::find(claimed, id, &DerivedSet::id);
    if (set != claimed.end() && with_.planner.NeedOf(**set, *round.visit.table, LookedUpIn(*round.visit.snapshot),
                                                     round.visit.snapshot->version(), Now()) == Need::kBuild)
      sets.push_back(*set);
  }
  const catalog::Table& rows = *round.visit.table;
  const bool is_in_long_sort =
      UpkeepPlanner::IsLongSort(rows.row_count(), round.visit.Threads()) && IsBeingSorted(rows);
  if (with_.pace.DoSummariesAwaitSort(table, is_in_long_sort ? SortingLeft(rows) : 0, Now())) {
    std::erase_if(sets, [&](const DerivedSet* set) { return !round.IsDeclared(*set); });
    // Asking reads the entries of all files.
    std::unique_lock lock(mutex_);
    if (sets.empty()) changed_.wait_for(lock, stopping_.token(), kRestBesideSort, [] { return false; });
  }
  if (sets.empty()) return;
  const auto builds = std::make_shared<Builds>(*this, std::move(round), sets, are_minor);
  for (const Instant deadline = Now() + kLongestRoundOfBuilds; const DerivedSet* set : sets) {
    if (!builds_.AwaitFewerThan(builds->at_once(), table, deadline, stopping_)) return;
    if (!services_.meta.PinDerived()->sets().contains(set->id)) continue;
    builds_.Begin(table, {{set->id, BuildFailures::kWholeSet}},
                  [this, builds, set] { InBackground([&] { Build(*builds, *set); }); });
  }
}

void SummaryKeeper::Build(Builds& builds, const DerivedSet& set) {
  const Instant began = Now();
  const Visit& visit = builds.round.visit;
  // The table's order may be chosen later than its first summaries.
  const auto yield_to_sort = [&] {
    if (visit.is_complete || builds.round.IsDeclared(set)) return;
    const auto newest = NewestOf(services_.meta.CopyCatalog(), builds.table());
    if (newest && !HaveSameOrder(*newest, *visit.table) &&
        UpkeepPlanner::IsLongSort(newest->row_count(), visit.Threads()))
      throw Error(sqlstate::kWriteConflict, "the table is being sorted first");
  };
  const auto build = [&] { return builds.maker.Build(set, builds.room, builds.unbuilt, yield_to_sort); };
  if (Attempt(builds.round, set, nullptr, build)) {
    with_.pace.NoteBuild(builds.table(), set.id, began, Now());
    // A build can outlast the retention of the changes that came meanwhile. Only its own pin can then lead past them.
    // Steps that gave way to queries might never overtake the writes.
    Step(BeginRound(builds.table(), visit.warehouse, visit.is_complete, visit.cancel), {set.id},
         {.pace = std::max(builds.pace, Pace::kHurried), .held = visit.table.get()});
  }
  if (builds.are_minor) with_.pace.Charge(began, builds.maker.work(), builds.round.visit.Threads());
}

bool SummaryKeeper::Attempt(const Round& round, const DerivedSet& set, const catalog::DerivedPart* from,
                            const std::function<StateMaker::Made()>& make) {
  const Visit& visit = round.visit;
  const TableId table = visit.table->definition().id;
  const catalog::PartId from_id = from != nullptr ? from->stored.id() : 0;
  try {
    StateMaker::Made made = make();
    const bool is_made = made.has_value();
    if (is_made) {
      catalog::pb::DerivedChange change;
      *change.add_add_parts() = *std::move(made);
      CommitDerived(services_.meta, std::move(change), visit.cancel);
      with_.planner.NoteStepped(set.id, table);
    } else if (visit.as_of || made.error().obstacle == StateMaker::Obstacle::kTooFar) {
      return false;  // A further step follows, which may pass what has stopped this one.
    } else if (made.error().obstacle == StateMaker::Obstacle::kBlocked) {
      with_.planner.NoteBlocked(set.id, table, visit.snapshot->version(), Now());
      with_.failures.NoteObstacle({set.id, table}, LastPartOf(set, table), made.error().reason);
      return false;
    } else {
      with_.planner.NoteDeadEnd(set.id, table, from_id);
    }
    with_.failures.ForgetSet(set.id, table);
    return is_made;
  } catch (...) {
    const Error error = CurrentError();
    with_.damage.Note(error);
    // A broken invariant may be the first sign of a mistake that an earlier step has stored.
    const bool is_suspect = from != nullptr && error.code() == sqlstate::kInternal && !IsDamage(error);
    if (is_suspect) InBackground([&] { checker_.Condemn(set, *from, visit.cancel); });
    if (visit.as_of) {
      visit.cancel.ThrowIfCanceled();
      NoteFallback("a summary's step to an earlier version", error, Expected::kFaultsAndRefusals);
      return false;
    }
    // A step reads old cells and earlier versions too. Those may be lost, or not suit the summary, though the present
    // rows do. So only the build that follows can fail an OPTIMIZE.
    const bool is_dead_end = from != nullptr && (is_suspect || IsDamage(error) ||
                                                 (IsRefusal(error) && error.code() != sqlstate::kWriteConflict));
    if (is_dead_end) with_.planner.NoteDeadEnd(set.id, table, from_id);
    NoteFailure(with_.failures, visit, set, nullptr, round.IsDeclared(set) && !is_dead_end, error);
    return false;
  }
}

void SummaryKeeper::Complete(TableId table, const std::string& warehouse, const Cancellation& cancel) {
  const std::array lanes = {std::pair(table, Lane::kCatchingUp), std::pair(table, Lane::kSteps),
                            std::pair(table, Lane::kBuilds)};
  std::vector<std::pair<TableId, Lane>> held;
  const absl::Cleanup release = [&] {
    const std::lock_guard lock(mutex_);
    for (const auto& lane : held) taken_.erase(lane);
    changed_.notify_all();
  };
  // The steps go on while it waits for a build.
  for (const auto& lane : lanes | std::views::reverse) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, cancel.token(), [&] { return !taken_.contains(lane); });
    cancel.ThrowIfCanceled();
    taken_.insert(held.emplace_back(lane));
    lock.unlock();
    builds_.AwaitAllOf(table, cancel);
  }

  const auto next_round = [&] { return BeginRound(table, warehouse, true, cancel); };
  const auto step_if = [&](const Round& round, const auto& is_due) {
    Summaries due;
    for (const StateMaker::Start& start : round.Starts()) {
      if (is_due(start)) due.insert(start.set.id);
    }
    Step(round, due, {Pace::kAsQueries, Folding::kAllMasks});
    return !due.empty();
  };

  std::set<DefinitionId> reviewed;
  {
    const Round round = next_round();
    for (const DerivedSet* set : round.Sets()) with_.planner.NoteWanted(set->id, Now());
    step_if(round, [&](const StateMaker::Start& start) {
      // Only a build finds out that values which spanned a key have been mended.
      if (HasLocalSpreads(start.state)) reviewed.insert(start.set.id);
      return !reviewed.contains(start.set.id) &&
             !IsUpToDate(start.state, *round.visit.table, LookedUpIn(*round.visit.snapshot));
    });
  }
  std::set<std::pair<DefinitionId, catalog::PartId>> replaced;
  const auto build_what_no_step_gives = [&] {
    Round round = next_round();
    std::vector<const DerivedSet*> unbuilt = round.Sets();
    std::erase_if(unbuilt, [&](const DerivedSet* set) {
      const catalog::DerivedPart* start = round.StartOf(*set);
      const catalog::PartId id = start ? start->stored.id() : 0;
      const bool is_due = !start || reviewed.erase(set->id) > 0 || with_.planner.IsDeadEnd(set->id, table, id);
      return !is_due || !replaced.emplace(set->id, id).second;
    });
    if (unbuilt.empty()) return;
    Builds builds(*this, std::move(round), unbuilt, false);
    InParallel(unbuilt.size(), builds.at_once(), [&](size_t number, size_t) { Build(builds, *unbuilt[number]); });
  };
  build_what_no_step_gives();
  // All passes fold the states of one version. If they followed the table, each correction would bring a further pass.
  std::optional<Round> round = next_round();
  int pass = 0;
  // A summary whose state has stayed the same has failed, and is left alone.
  std::set<catalog::PartId> tried;
  const auto needs_folding = [&](const StateMaker::Start& start) {
    // After the first pass the registry is newer than the pin, so a state that does not serve may be of a later
    // version.
    const bool is_usable =
        pass == 0 || catalog::Serves(start.state.stored.state(), *round->visit.table, round->LookedUp());
    return is_usable && !FilesToFold(start.state.stored, Folding::kAllMasks, 0).empty() &&
           tried.insert(start.state.stored.id()).second;
  };
  for (; pass < kMostPasses && step_if(*round, needs_folding); ++pass) {
    // Each pass lets go of the registry, so that the cells which it has replaced can be collected.
    round->registry.reset();
    build_what_no_step_gives();
    round->registry = services_.meta.PinDerived();
  }
}

}  // namespace varve::coordinator

#include "coordinator/upkeep/upkeep.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/fallback.h"
#include "base/in_parallel.h"
#include "base/memory/tally.h"
#include "catalog/files/masked_file.h"
#include "catalog/state/state.h"
#include "coordinator/services/own_tables.h"
#include "sql/copies/frozen_look_ups.h"
#include "sql/summary/definitions.h"
#include "sql/summary/states.h"

namespace varve::coordinator {
namespace {

using catalog::pb::DataFile;

// So often it looks for new commits, which is cheap.
constexpr Duration kTick = 250ms;
constexpr Duration kSearchPeriod = 3s;
constexpr Duration kTimeWorthLogging = 2s;
constexpr catalog::FileId kWholeSet = BuildFailures::kWholeSet;

catalog::PartId PartIdOf(const catalog::DerivedSet& set, const DataFile& source) {
  const catalog::DerivedPart* part = set.PartOf(source);
  return part ? part->stored.id() : 0;
}

using SourcesWithParts = std::set<std::pair<catalog::FileId, catalog::PartId>>;

SourcesWithParts LiveSourcesWithParts(const catalog::Table& table, const catalog::DerivedSet& set) {
  SourcesWithParts sources;
  for (const catalog::LiveFile& live : table.Prune({})) sources.emplace(live.file.id(), PartIdOf(set, live.file));
  return sources;
}

// What a set has for one version of a table.
struct Coverage {
  std::vector<const catalog::DerivedPart*> parts;
  uint64_t rows = 0;
};

Coverage CoverageOf(const catalog::DerivedSet& set, const catalog::Table& table, const catalog::Catalog& newest,
                    const sql::DerivedRights& rights) {
  Coverage coverage;
  if (!IsSummary(set)) {
    for (const catalog::LiveFile& live : table.Prune({})) {
      const catalog::DerivedPart* part = set.PartOf(live.file);
      if (!part || (!rights.are_all() && !rights.Allow(sql::FrozenLookUpsOf(set, *part)))) continue;
      coverage.rows += live.file.row_count();
      if (!std::ranges::contains(coverage.parts, part)) coverage.parts.push_back(part);
    }
  } else if (const catalog::DerivedPart* state = sql::ServingState(set, table, NewestLookedUp(newest))) {
    coverage = {{state}, state->stored.state().rows()};
  } else if (const catalog::DerivedPart* latest = sql::LatestState(set, table.definition().id)) {
    // It may have looked up an earlier table of the same name.
    if (rights.are_all() || sql::ColumnsLookedUpBy(set.definition->stored).empty()) coverage.parts = {latest};
  }
  return coverage;
}

RunningBuilds::Keys KeysOf(const BuildTask& task) {
  RunningBuilds::Keys keys;
  for (const DataFile& source : task.job.sources) keys.emplace(task.job.set->id, catalog::DataId(source));
  return keys;
}

void Attempt(const std::function<void()>& step) {
  try {
    step();
  } catch (...) {
    NoteFallback("upkeep", CurrentError(), Expected::kFaultsAndRefusals);
    spdlog::debug("no upkeep for now: {}", CurrentError().what());
  }
}

}  // namespace

Upkeep::Upkeep(const Services& services, std::shared_ptr<store::ObjectStore> store)
    : services_(services), store_(std::move(store)) {}

// A look-up in a table of three million rows has a map of 120 MB for each version, and a step that lacks one reads it
// all. The maps yield when memory is short.
size_t Upkeep::BytesOfClassMaps() { return std::max<size_t>(256 << 20, memory::totals.limit / 4); }

void Upkeep::Start() {
  traffic_.Start();
  summaries_.Start();
  errands_.Start();
  thread_ = std::jthread(std::bind_front(&Upkeep::Work, this));
  choosing_ = std::jthread(std::bind_front(&Upkeep::Choose, this));
}

void Upkeep::Stop() {
  stopping_.Cancel(Error(sqlstate::kShutdown, "shutting down"));
  choosing_ = {};
  thread_ = {};
  copy_builds_.Stop();
  errands_.Stop();
  summaries_.Stop();
  traffic_.Stop();
}

void Upkeep::Work(const std::stop_token& stop) {
  const Cancellation& cancel = stopping_;
  std::vector<catalog::TableId> tables;
  Instant next_search;
  for (bool has_built = false;;) {
    if (std::unique_lock lock(mutex_); !has_built) changed_.wait_for(lock, stop, kTick, [] { return false; });
    if (stop.stop_requested()) return;
    Attempt([&] {
      damage_.DropParts(cancel);
      if (Now() < next_search) return;
      next_search = Now() + kSearchPeriod;  // A search that fails rests too.
      ForgetPassedFailures();
      tables = FindTables(cancel);
      next_search = Now() + kSearchPeriod;
      planner_.KeepVisitsOf(tables);
      summaries_.SetTables(tables);
    });
    has_built = false;
    for (const catalog::TableId id : tables) Attempt([&] { has_built |= TendIfDue(id, cancel); });
  }
}

void Upkeep::Choose(const std::stop_token& stop) {
  const Cancellation& cancel = stopping_;
  for (Instant next_ending; !stop.stop_requested();) {
    traffic_.ChooseFromNews([&](catalog::TableId table, const pb::PooledSamples& pooled) {
      return chooser_.Choose(Visit::Of(services_, *store_, table, cancel), pooled);
    });
    if (Now() >= next_ending) {
      next_ending = Now() + kSearchPeriod;
      chooser_.ForgetIdleSoundings();
      for (const auto& [id, transition] : planner_.OpenTransitions())
        Attempt([&] { chooser_.EndTransition(id, transition, cancel); });
    }
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, kTick, [] { return false; });
  }
}

std::vector<catalog::TableId> Upkeep::FindTables(const Cancellation& cancel) {
  chooser_.view_needs().Follow(cancel);
  const catalog::Catalog catalog = services_.meta.CopyCatalog();
  const OwnTables own(services_.cluster);
  std::vector<catalog::TableId> tables;
  for (const auto& [id, history] : catalog.state().tables.all()) {
    const auto table = own.Has(id) ? history.At(catalog.version()) : nullptr;
    if (table && (!chooser_.RequiredFor(table->definition()).empty() || !catalog.state().derived->ClaimsOf(id).empty()))
      tables.push_back(id);
  }
  return tables;
}

bool Upkeep::TendIfDue(catalog::TableId table, const Cancellation& cancel) {
  const catalog::Catalog catalog = services_.meta.CopyCatalog();
  const auto newest = NewestOf(catalog, table);
  if (!newest) return false;
  const Definitions required = chooser_.RequiredFor(newest->definition());
  UpkeepPlanner::Basis basis{.version = catalog.version(),
                             .registry_revision = catalog.state().derived->revision(),
                             .required = {std::from_range, required | std::views::transform(catalog::IdOf)}};
  if (!planner_.IsDue(table, basis, Now())) return false;
  const Duration cpu_before = ThreadCpuTime();
  Outcome outcome = Outcome::kPutOff;
  const absl::Cleanup note = [&] {
    planner_.NoteVisit(table, std::move(basis), outcome, ThreadCpuTime() - cpu_before, Now());
  };
  outcome = Tend(Visit::Of(services_, *store_, table, cancel));
  return outcome == Outcome::kBuilt;
}

void Upkeep::Complete(const catalog::TableName& table, const std::string& warehouse, const Cancellation& cancel) {
  damage_.DropParts(cancel);
  catalog::TableId id = 0;
  // This pin ends before the summaries' passes, so that what each of those replaces can be collected.
  {
    const auto snapshot = services_.meta.Pin(kUpkeepName, meta::PinScope::kAllTables, cancel);
    chooser_.view_needs().FollowReadersOf(table, cancel);
    const Visit visit{services_, *store_,   snapshot, snapshot->FindTable(table, snapshot->version()),
                      cancel,    warehouse, true};
    if (!visit.table) return;
    id = visit.table->definition().id;
    // The second pass drops the parts that the first has replaced.
    if (Tend(visit) == Outcome::kBuilt) Tend(visit);
  }
  summaries_.Complete(id, warehouse, cancel);
}

Upkeep::Outcome Upkeep::Tend(const Visit& visit) {
  const catalog::TableId table = visit.table->definition().id;
  std::unique_lock lock(mutex_);
  changed_.wait(lock, visit.cancel.token(), [&] { return !visit.is_complete || !tended_.contains(table); });
  visit.cancel.ThrowIfCanceled();
  if (!tended_.insert(table).second) return Outcome::kPutOff;
  lock.unlock();
  const absl::Cleanup leave = [&] {
    const std::lock_guard again(mutex_);
    tended_.erase(table);
    changed_.notify_all();
  };

  if (visit.is_complete) copy_builds_.AwaitAllOf(table, visit.cancel);
  const RunningBuilds::Keys running = copy_builds_.KeysOf(table);
  auto registry = services_.meta.PinDerived();
  // The registry has no versions, and may hold claims of a later definition than the visit's. Those must stay.
  if (const auto newest = NewestOf(services_.meta.CopyCatalog(), table)) {
    Definitions chosen = ChosenFor(newest->definition(), *registry);
    if (!visit.is_complete && !chosen.empty() && traffic_.IsAbandoned(table)) chosen.clear();
    chooser_.Claim(newest->definition(), *registry, chosen, visit.cancel);
  }
  registry = services_.meta.PinDerived();
  Outcome outcome = running.empty() ? Outcome::kNothingToDo : Outcome::kPutOff;
  std::vector<BuildTask> tasks = Plan(visit, *registry, outcome);
  std::erase_if(tasks, [&](const BuildTask& task) {
    return std::ranges::any_of(KeysOf(task), [&](const auto& key) { return running.contains(key); });
  });
  if (tasks.empty()) return outcome;
  // An OPTIMIZE would replace the sources, or is building the same parts.
  if (!visit.is_complete && services_.optimized_tables.AnyContains(table, services_.cluster)) return Outcome::kPutOff;
  if (std::ranges::none_of(tasks, &BuildTask::is_urgent) && !minor_copies_.MayBegin(services_, table))
    return Outcome::kPutOff;
  return BuildAll(visit, tasks);
}

std::vector<BuildTask> Upkeep::Plan(const Visit& visit, const catalog::DerivedFiles& registry, Outcome& outcome) {
  const catalog::TableDefinition& table = visit.table->definition();
  if (registry.SetsFor(table, catalog::pb::DerivedDefinition::SORTED_COPY).empty()) return {};
  const catalog::Catalog newest = services_.meta.CopyCatalog();
  TablePlan plan(*visit.table, registry, newest, planner_.TransitionOf(table.id), visit.is_complete, Now());
  if (plan.AwaitsSort()) {
    outcome = Outcome::kPutOff;
    return {};
  }
  visit.WithTools(Pace::kHurried, [&](const BuildTools& tools) {
    for (const auto& claim : registry.ClaimsOf(table.id)) {
      const catalog::DerivedSet& set = *registry.sets().at(claim.definition);
      // Another coordinator may have claimed it for columns that the visit's snapshot lacks.
      if (IsSummary(set) || !catalog::Fits(set.definition->stored, table)) continue;
      try {
        Builder& builder = *copies_;
        plan.Add(claim, builder,
                 [&](const auto& part, const auto& live) { return builder.Decay(set, part, live, tools); });
        failures_.Forget({set.id, table.id});
        if (plan.IsSettled(set.id)) failures_.ForgetSet(set.id, table.id);  // An error must not outlast its rows.
      } catch (...) {
        outcome = Outcome::kPutOff;
        NoteFailure(failures_, visit, set, nullptr, !claim.is_chosen, CurrentError());
      }
    }
  });
  CommitDerived(services_.meta, plan.drops(), visit.cancel);
  std::vector<BuildTask> tasks = plan.TakeTasks();
  const auto is_paused = [&](const BuildTask& task) {
    return !visit.is_complete && failures_.IsPaused(task.KeyFor(table.id));
  };
  if (std::erase_if(tasks, is_paused) > 0) outcome = Outcome::kPutOff;
  return tasks;
}

Upkeep::Outcome Upkeep::BuildAll(const Visit& visit, const std::vector<BuildTask>& tasks) {
  const catalog::TableId table = visit.table->definition().id;
  const UpkeepPlanner::Allowance allowance = planner_.AllowanceFor(
      table, visit.is_complete, std::ranges::any_of(tasks, &BuildTask::is_urgent), visit.Threads(), Now());
  std::atomic<Outcome> outcome = Outcome::kPutOff;
  if (visit.is_complete) {
    InParallel(tasks.size(), allowance.copy_jobs, [&](size_t index, size_t) {
      if (TryToBuild(visit, tasks[index])) outcome = Outcome::kBuilt;
    });
    return outcome;
  }
  for (const BuildTask& task : tasks) {
    const size_t at_once = std::max<size_t>(allowance.copy_jobs, 1);
    if (Now() > allowance.deadline || !copy_builds_.AwaitFewerThan(at_once, {}, allowance.deadline, visit.cancel))
      break;
    const bool is_dropped = !services_.meta.PinDerived()->sets().contains(task.job.set->id);
    if (is_dropped || (!task.is_urgent && !planner_.HasCredit(Now()))) continue;
    copy_builds_.Begin(table, KeysOf(task), [this, visit, task] { Attempt([&] { TryToBuild(visit, task); }); });
    outcome = Outcome::kBuilt;
  }
  return outcome;
}

bool Upkeep::TryToBuild(const Visit& visit, const BuildTask& task) {
  try {
    Build(visit, task);
    return true;
  } catch (...) {
    NoteFailure(failures_, visit, *task.job.set, &task.job.sources.front(), task.is_declared, CurrentError());
    return false;
  }
}

void Upkeep::Build(const Visit& visit, const BuildTask& task) {
  const Instant began = Now();
  const bool goes_first = task.is_urgent && HurryOf(visit.table->definition().id) == Hurry::kBeforeQueries;
  const Pace pace = task.job.is_hurried ? (goes_first ? Pace::kBeforeQueries : Pace::kHurried)
                    : task.is_urgent    ? Pace::kAsQueries
                                        : Pace::kBehindQueries;
  const Duration work = visit.WithTools(pace, [&](const BuildTools& tools) {
    catalog::pb::DerivedChange change;
    catalog::pb::DerivedPart& part = *change.add_add_parts();
    part = copies_->Build(task.job, tools);
    part.set_definition(task.job.set->id);
    if (part.sources().empty()) part.mutable_sources()->Assign(task.job.sources.begin(), task.job.sources.end());
    CommitDerived(services_.meta, std::move(change), visit.cancel);
  });
  failures_.NoteSuccess(task.KeyFor(visit.table->definition().id));
  const Duration elapsed = Now() - began;
  if (elapsed >= kTimeWorthLogging) {
    spdlog::info("built a part of {} from {} files in {} ms",
                 sql::NameOfDerived(visit.table->definition(), task.job.set->definition->stored),
                 task.job.sources.size(), elapsed / 1ms);
  }
  // A worker reports nothing of the threads that sort and encode for it.
  if (!task.is_urgent) planner_.Charge(began, std::max(work, elapsed), visit.Threads());
}

// A job that failed in this coordinator's OPTIMIZE may have been done by another since, or have lost its source.
void Upkeep::ForgetPassedFailures() {
  std::map<std::pair<catalog::DefinitionId, catalog::TableId>, SourcesWithParts> sources;
  failures_.KeepOnly([&](const BuildFailures::Job& job, catalog::PartId part) {
    const catalog::Catalog catalog = services_.meta.CopyCatalog();
    const catalog::DerivedFiles& registry = *catalog.state().derived;
    const auto table = NewestOf(catalog, job.table);
    if (!table || !std::ranges::contains(registry.ClaimantsOf(job.set), job.table)) return false;
    const catalog::DerivedSet& set = *registry.sets().at(job.set);
    if (job.first_source == kWholeSet) return LastPartOf(set, job.table) <= part;
    const auto [of_set, is_new] = sources.try_emplace({job.set, job.table});
    if (is_new) of_set->second = LiveSourcesWithParts(*table, set);
    return of_set->second.contains({job.first_source, part});
  });
}

std::vector<sql::DerivedState> Upkeep::List(const catalog::Table& table, const sql::DerivedRights& rights) {
  const catalog::TableDefinition& definition = table.definition();
  const auto registry = services_.meta.PinDerived();
  std::map<catalog::DefinitionId, std::pair<catalog::pb::DerivedDefinition, bool>> all;
  for (const auto& claim : registry->ClaimsOf(definition.id)) {
    if (claim.is_chosen) all[claim.definition] = {registry->sets().at(claim.definition)->definition->stored, true};
  }
  for (const auto& declared : chooser_.RequiredFor(definition)) all[catalog::IdOf(declared)] = {declared, false};
  std::vector<sql::DerivedState> states;
  for (const auto& [id, entry] : all) {
    const auto& [derived, is_chosen] = entry;
    if (!catalog::Fits(derived, definition) || !rights.Allow(sql::ColumnsLookedUpBy(derived))) continue;
    sql::DerivedState& state = states.emplace_back(sql::NameOfDerived(definition, derived), derived.kind(), is_chosen);
    state.definition = derived.kind() == catalog::pb::DerivedDefinition::SUMMARY
                           ? sql::Describe(sql::SummaryOf(derived), definition)
                           : copies_->Describe(derived, definition);
    if (const auto balance = chooser_.BalanceOf(definition.id, id))
      std::tie(state.spares, state.costs) = std::pair(balance->spares, balance->costs);
    if (!registry->sets().contains(id)) continue;
    const catalog::DerivedSet& set = *registry->sets().at(id);
    const Coverage coverage = CoverageOf(set, table, services_.meta.CopyCatalog(), rights);
    state.rows_covered = coverage.rows;
    for (const catalog::DerivedPart* part : coverage.parts) {
      state.bytes += catalog::BytesOf(part->stored);
      state.objects.append_range(catalog::ObjectsOf(part->stored));
      state.files += part->stored.files_size();
      for (const auto& file : part->stored.files()) state.rows += file.file().row_count();
    }
    state.error = state.rows_covered < table.row_count() ? failures_.AnyErrorOf(id, definition.id, services_.cluster)
                                                         : failures_.ErrorOf(id, definition.id);
  }
  return states;
}

}  // namespace varve::coordinator

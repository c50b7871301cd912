#include "coordinator/upkeep/upkeep.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>

#include "base/fallback.h"
#include "base/in_parallel.h"
#include "base/memory/budget.h"
#include "base/metrics.h"
#include "catalog/files/file_checksums.h"
#include "catalog/files/masked_file.h"
#include "catalog/state/state.h"
#include "coordinator/services/own_tables.h"
#include "coordinator/services/warehouse_exchange.h"
#include "coordinator/transaction/transaction.h"
#include "coordinator/upkeep/selection.h"
#include "coordinator/write/compaction.h"
#include "coordinator/write/order_choice.h"

namespace varve::coordinator {
namespace {

using catalog::pb::DataFile;

constexpr const char* kName = "upkeep";
constexpr Duration kPeriod = 1s;
// After a look that found nothing to do, in multiples of its CPU time.
constexpr int kPauseForEachLook = 30;
constexpr Duration kSearchPeriod = 3s;
// No job starts later in a visit, since its plan has aged and other tables wait.
constexpr Duration kLongestVisit = 5s;
constexpr Duration kLongestHurriedVisit = 20s;
constexpr double kShareOfCores = 0.1;
constexpr Duration kMostCredit = 30s;
// With so much of a table unserved, its queries cost more than building does.
constexpr double kUrgentShare = 0.02;
constexpr size_t kThreadsForEachJob = 4;
constexpr size_t kMostJobsAtOnce = 64;
// Upkeep hurries for a choice that spares so much of queries that want so many of the cores.
constexpr double kGainToHurry = 0.75;
constexpr double kBusyShareOfCores = 0.1;
// With less to gain, a hurry soon ends, and new files are then not urgent.
constexpr double kMajorGain = 0.2;
constexpr Duration kHurry = 5min;
constexpr Duration kEndOfHurry = 45s;
constexpr double kCoveredEnough = 0.95;
constexpr Duration kLongestRetirement = 10min;
// The first part of a set shows how large the others may be.
constexpr int kPassesToComplete = 2;
// In place of a job's first source.
constexpr catalog::FileId kWholeSet = 0;

size_t ThreadsOf(const placement::Roster& roster, const std::string& warehouse) {
  size_t threads = 0;
  for (const placement::pb::Member& member : roster.members) {
    if (member.warehouse() == warehouse) threads += member.threads();
  }
  return std::max<size_t>(threads, 1);
}

// Null if it has been dropped.
std::shared_ptr<const catalog::Table> NewestOf(const catalog::Catalog& catalog, catalog::TableId table) {
  const auto* history = catalog.state().tables.Find(table);
  return history ? history->At(catalog.version()) : nullptr;
}

catalog::PartId PartIdOf(const catalog::DerivedSet& set, const DataFile& source) {
  const catalog::DerivedPart* part = set.PartOf(source);
  return part ? part->stored.id() : 0;
}

std::set<std::pair<catalog::FileId, catalog::PartId>> LiveSourcesWithParts(const catalog::Catalog& catalog,
                                                                           catalog::DefinitionId set) {
  const catalog::DerivedFiles& registry = *catalog.state().derived;
  std::set<std::pair<catalog::FileId, catalog::PartId>> sources;
  if (!registry.sets().contains(set)) return sources;
  for (const catalog::TableId id : registry.ClaimantsOf(set)) {
    const auto table = NewestOf(catalog, id);
    if (!table) continue;
    for (const catalog::LiveFile& live : table->Prune({}))
      sources.emplace(live.file.id(), PartIdOf(*registry.sets().at(set), live.file));
  }
  return sources;
}

// Those of every version that is kept of these tables.
absl::flat_hash_set<catalog::FileId> KeptDataFiles(const catalog::Catalog& catalog,
                                                   const std::vector<catalog::TableId>& tables) {
  absl::flat_hash_set<catalog::FileId> kept;
  for (const catalog::TableId table : tables) {
    const auto* history = catalog.state().tables.Find(table);
    if (!history) continue;
    for (const catalog::FileIndex& index : history->indexes()) {
      for (const catalog::IndexedFile& file : index.Changed(0, catalog.version())) kept.insert(file.data_id());
    }
  }
  return kept;
}

}  // namespace

struct Upkeep::Visit {
  // Calls `use`, and gives the CPU time that it took.
  Duration WithTools(const Upkeep& upkeep, Pace pace, const std::function<void(const BuildTools&)>& use) const {
    const Services& services = upkeep.services_;
    const auto run = services.queries.BeginUnlisted(warehouse);
    const absl::Cleanup end = [&] { run->End(); };
    const std::stop_callback on_cancel(
        cancel.token(), [&] { run->cancel()->Cancel(Error(sqlstate::kShutdown, "the build was stopped")); });
    const Duration own_before = ThreadCpuTime();
    const CancelScope scope(run->cancel());
    const auto upload = services.meta.BeginUpload();
    const FileNames::Ticket ticket(services.file_names, *upload);
    // As a statement does, a job gets 53200 before it takes the node past its limit.
    memory::Account(run->cancel()).Charging([&] {
      use({services, *upkeep.store_, snapshot, table, UnadmittedExchange(services, snapshot, warehouse, run, pace),
           run->cancel(), *upload, ticket});
    });
    static metrics::Counter spent("upkeep_cpu_microseconds_total",
                                  "What choosing and building derived files took of the workers and upkeep's threads.");
    const Duration cpu = Duration(run->Record().worker_cpu_us()) + (ThreadCpuTime() - own_before);
    spent.Add(cpu / 1us);
    return cpu;
  }

  std::shared_ptr<catalog::Snapshot> snapshot;
  std::shared_ptr<const catalog::Table> table;
  const Cancellation& cancel;
  std::string warehouse = catalog::kDefaultWarehouse;
  bool is_complete = false;
  std::shared_ptr<const catalog::DerivedFiles> registry;
};

struct Upkeep::Task {
  BuildFailures::Job key() const { return {job.set->id, job.sources.front().id()}; }
  bool is_summary() const { return job.set->definition->stored.kind() == catalog::pb::DerivedDefinition::SUMMARY; }

  BuildJob job;
  bool is_urgent = false;
  bool is_declared = false;
  double unserved_rows = 0;
  double gain = 0;  // Of its whole set.
  bool serves_nothing = false;
};

Upkeep::Upkeep(const Services& services, std::shared_ptr<store::ObjectStore> store)
    : services_(services), store_(std::move(store)) {}

void Upkeep::Start() {
  traffic_.Start();
  thread_ = std::jthread(std::bind_front(&Upkeep::Work, this));
}

void Upkeep::Stop() {
  thread_ = {};
  traffic_.Stop();
}

void Upkeep::Work(const std::stop_token& stop) {
  Cancellation cancel;
  const std::stop_callback on_stop(stop, [&] { cancel.Cancel(Error(sqlstate::kShutdown, "shutting down")); });
  const auto attempt = [](const auto& step) {
    try {
      step();
    } catch (...) {
      NoteFallback("upkeep", CurrentError(), Expected::kFaultsAndRefusals);
      spdlog::debug("no upkeep for now: {}", CurrentError().what());
    }
  };
  std::vector<catalog::TableId> tables;
  Instant next_search;
  for (Duration pause = kPeriod;;) {
    if (std::unique_lock lock(mutex_); pause > 0s) changed_.wait_for(lock, stop, pause, [] { return false; });
    if (stop.stop_requested()) return;
    attempt([&] {
      DropReported(cancel);
      if (Now() < next_search) return;
      ForgetPassedFailures();
      tables = FindTables(cancel);
      next_search = Now() + kSearchPeriod;
      std::unique_lock lock(mutex_);
      const auto transitions = transitions_;
      lock.unlock();
      for (const auto& [id, transition] : transitions) attempt([&] { EndTransition(id, transition, cancel); });
    });
    traffic_.ChooseFromNews(std::bind_back(std::bind_front(&Upkeep::Choose, this), std::cref(cancel)));
    const Duration before = ThreadCpuTime();
    bool is_busy = false;
    for (const catalog::TableId id : tables) attempt([&] { is_busy |= Tend(VisitOf(id, cancel)); });
    pause = is_busy ? Duration() : std::max(kPeriod, kPauseForEachLook * (ThreadCpuTime() - before));
  }
}

std::vector<catalog::TableId> Upkeep::FindTables(const Cancellation& cancel) {
  view_needs_.Follow(cancel);
  const catalog::Catalog catalog = services_.meta.CopyCatalog();
  const OwnTables own(services_.cluster);
  std::vector<catalog::TableId> tables;
  for (const auto& [id, history] : catalog.state().tables.all()) {
    const auto table = own.Has(id) ? history.At(catalog.version()) : nullptr;
    if (table && (!RequiredFor(table->definition()).empty() || !catalog.state().derived->ClaimsOf(id).empty()))
      tables.push_back(id);
  }
  return tables;
}

Definitions Upkeep::RequiredFor(const catalog::TableDefinition& table) {
  Definitions required = DeclaredFor(table);
  required.append_range(view_needs_.For(table.id));
  std::erase_if(required, [&](const auto& definition) { return !catalog::Fits(definition, table); });
  return required;
}

catalog::pb::DerivedChange Upkeep::Claim(const catalog::TableDefinition& table, const catalog::DerivedFiles& registry,
                                         const Definitions& chosen, const Cancellation& cancel) {
  const auto may_be_of_view = [](const catalog::pb::DerivedChange::Claim& claim) {
    return !claim.is_chosen() && claim.definition().kind() == catalog::pb::DerivedDefinition::SUMMARY;
  };
  catalog::pb::DerivedChange change = ChangeOfClaims(registry, table.id, RequiredFor(table), chosen);
  if (std::ranges::any_of(change.release(), may_be_of_view)) {
    // Another coordinator's OPTIMIZE may have claimed it for a view that this one has not planned yet.
    view_needs_.FollowReadersOf(table.name, cancel);
    const bool are_known = view_needs_.AreKnown();
    change = ChangeOfClaims(registry, table.id, RequiredFor(table), chosen);
    auto& released = *change.mutable_release();
    if (!are_known) released.erase(std::ranges::remove_if(released, may_be_of_view).begin(), released.end());
  }
  Commit(change, cancel);
  return change;
}

Upkeep::Visit Upkeep::VisitOf(catalog::TableId id, const Cancellation& cancel) const {
  const auto snapshot = services_.meta.Pin(kName, meta::PinScope::kTablesRead, cancel);
  auto table = snapshot->FindTableById(id, snapshot->version());
  if (!table) throw Error(sqlstate::kUndefinedTable, "table {} does not exist yet", id);
  return {snapshot, std::move(table), cancel};
}

void Upkeep::Choose(catalog::TableId table, std::vector<Sample> samples, const Cancellation& cancel) {
  // The table's own order comes first, since it takes no storage and no copy need repeat it.
  Visit visit = VisitOf(table, cancel);
  Transaction ordering(services_.meta, visit.snapshot);
  const auto order = ChooseOrder(*visit.table, TypicalScans(samples));
  if (order) {
    ordering.Stage({*order});
    visit.table = ordering.Find(visit.table->definition().name);
  }
  visit.WithTools(*this, Pace::kHurried, [&](const BuildTools& tools) {
    const auto registry = services_.meta.PinDerived();
    std::unique_lock lock(mutex_);
    const auto retiring = transitions_[table].retiring;
    lock.unlock();
    const Instant began = Now();
    Choice choice = SelectDerived(tools, *registry, RequiredFor(tools.table->definition()), retiring, samples,
                                  ShareSorted(*tools.table), soundings_);
    spdlog::info("weighed {} samples of {} in {}: what is not built yet would spare {:.0f}%", samples.size(),
                 catalog::DisplayName(tools.table->definition().name),
                 std::chrono::duration_cast<std::chrono::milliseconds>(Now() - began), 100 * choice.gain);
    if (choice.gain >= (IsHurried(table) ? kMajorGain : kGainToHurry)) HurryIfBusy(*tools.table);
    // Only now, since a sort that has begun behind the queries stays there.
    if (order) ordering.Commit(kName, {}, cancel);
    Adopt(tools, *registry, std::move(choice));
  });
}

void Upkeep::HurryIfBusy(const catalog::Table& table) {
  const auto roster = services_.cluster.roster();
  const auto coordinators =
      std::ranges::count(roster->members, placement::pb::Member::COORDINATOR, &placement::pb::Member::role);
  const bool is_busy = traffic_.ThreadsWantedBy(table.definition().id) * static_cast<double>(coordinators) >=
                       kBusyShareOfCores * static_cast<double>(ThreadsOf(*roster, catalog::kDefaultWarehouse));
  const uint64_t unsorted_rows = IsBeingSorted(table) ? UnsortedRows(table) : 0;
  const std::lock_guard lock(mutex_);
  Transition& transition = transitions_[table.definition().id];
  // Queries get few cores during a hurry. One that waits for a sort must end if that makes no progress.
  const bool is_stuck = transition.unsorted_rows != 0 && unsorted_rows >= transition.unsorted_rows;
  if (is_stuck || (!is_busy && Now() > transition.hurry_until)) return;
  if (Now() > transition.hurry_until)
    spdlog::info("the upkeep of {} hurries", catalog::DisplayName(table.definition().name));
  transition.hurry_until = Now() + kHurry;
  transition.unsorted_rows = unsorted_rows;
}

bool Upkeep::IsHurried(catalog::TableId table) {
  const std::lock_guard lock(mutex_);
  return transitions_.contains(table) && Now() < transitions_.at(table).hurry_until;
}

void Upkeep::Adopt(const BuildTools& tools, const catalog::DerivedFiles& registry, Choice choice) {
  const catalog::TableDefinition& table = tools.table->definition();
  auto covered = SharesCovered(*tools.table, registry);
  const auto wanted = choice.definitions | std::views::transform(catalog::IdOf) | std::ranges::to<std::set>();
  auto unbuilt = wanted;
  std::erase_if(unbuilt, [&](catalog::DefinitionId id) { return covered[id] >= kCoveredEnough; });
  std::set<catalog::DefinitionId> retiring;
  for (const auto& old : unbuilt.empty() ? Definitions() : ChosenFor(table, registry)) {
    if (wanted.contains(catalog::IdOf(old)) || covered[catalog::IdOf(old)] == 0) continue;
    retiring.insert(catalog::IdOf(old));
    choice.definitions.push_back(old);
  }
  const auto change = Claim(table, registry, choice.definitions, *tools.cancel);
  if (change.ByteSizeLong() != 0) {
    spdlog::info("chose {} and dropped {} derived files of {}", change.claim_size(), change.release_size(),
                 catalog::DisplayName(table.name));
  }
  const std::lock_guard lock(mutex_);
  Transition& transition = transitions_[table.id];
  if (choice.gain < kMajorGain) transition.hurry_until = std::min(transition.hurry_until, Now() + kEndOfHurry);
  const bool are_urgent = choice.gain >= kMajorGain || Now() < transition.hurry_until;
  std::erase_if(unbuilt, [&](catalog::DefinitionId id) {
    return are_urgent || (covered[id] > 0 && !transition.minor.contains(id));
  });
  transition.minor = std::move(unbuilt);
  transition.gains = std::move(choice.gains);
  if (transition.retiring.empty()) transition.retire_by = Now() + kLongestRetirement;
  transition.retiring = std::move(retiring);
}

void Upkeep::EndTransition(catalog::TableId id, const Transition& transition, const Cancellation& cancel) {
  if (transition.retiring.empty() && transition.minor.empty()) return;
  const auto snapshot = services_.meta.Pin(kName, meta::PinScope::kTablesRead, cancel);
  const auto live = snapshot->ListTables(snapshot->version());
  if (std::ranges::contains(live, id, &catalog::TableDefinition::id)) {
    const auto table = snapshot->FindTableById(id, snapshot->version());
    const auto registry = services_.meta.PinDerived();
    Definitions staying = ChosenFor(table->definition(), *registry);
    std::erase_if(staying, [&](const auto& each) { return transition.retiring.contains(catalog::IdOf(each)); });
    auto covered = SharesCovered(*table, *registry);
    const auto is_built = [&](const auto& each) { return covered[catalog::IdOf(each)] >= kCoveredEnough; };
    if (Now() < transition.retire_by && !std::ranges::all_of(staying, is_built)) return;
    Claim(table->definition(), *registry, staying, cancel);
  }
  const std::lock_guard lock(mutex_);
  transitions_[id].retiring.clear();
  transitions_[id].minor.clear();
}

void Upkeep::Complete(const catalog::TableName& name, const std::string& warehouse, const Cancellation& cancel) {
  DropReported(cancel);
  const auto snapshot = services_.meta.Pin(kName, meta::PinScope::kAllTables, cancel);
  view_needs_.FollowReadersOf(name, cancel);
  const auto table = snapshot->FindTable(name, snapshot->version());
  for (int pass = 0; table && pass < kPassesToComplete && Tend({snapshot, table, cancel, warehouse, true});) ++pass;
}

bool Upkeep::Tend(Visit visit) {
  const catalog::TableDefinition& table = visit.table->definition();
  std::unique_lock lock(mutex_);
  changed_.wait(lock, visit.cancel.token(), [&] { return !visit.is_complete || !tended_.contains(table.id); });
  visit.cancel.ThrowIfCanceled();
  if (!tended_.insert(table.id).second) return false;
  lock.unlock();
  const absl::Cleanup leave = [&] {
    const std::lock_guard again(mutex_);
    tended_.erase(table.id);
    changed_.notify_all();
  };

  visit.registry = services_.meta.PinDerived();
  // The registry has no versions, and may hold claims of a later definition than the visit's. Those must stay.
  if (const auto newest = NewestOf(services_.meta.CopyCatalog(), table.id)) {
    Definitions chosen = ChosenFor(newest->definition(), *visit.registry);
    if (!visit.is_complete && !chosen.empty() && traffic_.IsAbandoned(table.id)) chosen.clear();
    Claim(newest->definition(), *visit.registry, chosen, visit.cancel);
  }
  visit.registry = services_.meta.PinDerived();
  const std::vector<Task> tasks = PlanTasks(visit);
  // An OPTIMIZE would replace the sources, or is building the same parts.
  if (!visit.is_complete && !tasks.empty() && services_.optimized_tables.AnyContains(table.id, services_.cluster))
    return false;
  const size_t threads = ThreadsOf(*services_.cluster.roster(), visit.warehouse);
  const bool is_urgent = std::ranges::any_of(tasks, &Task::is_urgent);
  const bool is_hurried = is_urgent && IsHurried(table.id);
  const size_t at_once = visit.is_complete || is_hurried ? (threads + 1) / 2
                         : is_urgent                     ? threads / kThreadsForEachJob
                                                         : 1;
  const Instant deadline =
      visit.is_complete ? Instant::max() : Now() + (is_hurried ? kLongestHurriedVisit : kLongestVisit);
  std::atomic<bool> has_built = false;
  const auto attempt = [&](const Task& task) {
    if (const std::lock_guard due(mutex_); Now() > deadline || (!task.is_urgent && Now() < paid_until_)) return;
    try {
      Build(visit, task);
      has_built = true;
    } catch (...) {
      NoteFailure(visit, *task.job.set, &task.job.sources.front(), task.is_declared, CurrentError());
    }
  };
  // A copy's job takes ten times as long as a summary's, which mostly waits. So neither kind queues behind the other.
  std::array<std::vector<const Task*>, 2> queues;
  const std::array widths = {is_hurried ? 2 * at_once : at_once, at_once};
  for (const Task& task : tasks) queues[task.is_urgent && !task.is_summary() ? 1 : 0].push_back(&task);
  InParallel(queues.size(), queues[1].empty() ? 1 : queues.size(), [&](size_t queue, size_t) {
    InParallel(queues[queue].size(), std::min(widths[queue], kMostJobsAtOnce),
               [&](size_t index, size_t) { attempt(*queues[queue][index]); });
  });
  return has_built;
}

std::vector<Upkeep::Task> Upkeep::PlanTasks(const Visit& visit) {
  const catalog::TableId table = visit.table->definition().id;
  if (visit.registry->ClaimsOf(table).empty()) return {};
  const catalog::Catalog catalog = services_.meta.CopyCatalog();
  const std::vector<DataFile> files = FilesByTime(*visit.table);
  const std::set<catalog::FileId> followers = FollowersInPeriods(*visit.table, files);
  std::vector<Task> tasks;
  catalog::pb::DerivedChange drops;
  const auto unsorted = visit.is_complete ? std::set<catalog::FileId>() : FilesAwaitingSort(*visit.table);
  std::unique_lock lock(mutex_);
  const Transition transition = transitions_[table];
  lock.unlock();
  const bool is_hurried = !visit.is_complete && Now() < transition.hurry_until;
  // The sort has the cores, and would outdate what is built. Meanwhile more samples make the choice surer.
  if (is_hurried && IsBeingSorted(*visit.table)) return {};
  const auto plan_set = [&](const catalog::DerivedFiles::Claim& claim, const BuildTools& tools) {
    const auto& set = visit.registry->sets().at(claim.definition);
    Builder& builder = *builders_.at(set->definition->stored.kind());
    const bool is_summary = set->definition->stored.kind() == catalog::pb::DerivedDefinition::SUMMARY;
    // A table without a claim may have a source for ever, but never reads the part.
    std::optional<absl::flat_hash_set<catalog::FileId>> kept;
    const BuildRules rules{
        builder.RowsOfFullPart(),
        builder.MostSourceRows(),
        visit.is_complete,
        [&](const catalog::DerivedPart& part, const auto& live) { return builder.Decay(*set, part, live, tools); },
        [&](const catalog::DerivedPart& part) {
          if (!kept) kept = KeptDataFiles(catalog, visit.registry->ClaimantsOf(set->id));
          return std::ranges::any_of(part.stored.sources(),
                                     [&](const DataFile& file) { return !kept->contains(catalog::DataId(file)); });
        },
        is_summary ? &followers : nullptr};
    // Clones share files. Each is built for the oldest table that has it, or they would replace each other's parts.
    std::vector<DataFile> live = files;
    std::set<catalog::FileId> of_elders;
    for (const catalog::TableId other : visit.registry->ClaimantsOf(set->id)) {
      const auto clone = other == table ? nullptr : NewestOf(catalog, other);
      for (const catalog::LiveFile& entry : clone ? clone->Prune({}) : std::vector<catalog::LiveFile>()) {
        live.push_back(entry.file);
        if (other < table) of_elders.insert(catalog::DataId(entry.file));
      }
    }
    std::vector<DataFile> own = files;
    std::erase_if(own, [&](const DataFile& file) { return of_elders.contains(catalog::DataId(file)); });
    for (const catalog::PartId part : PlanDrops(*set, live, rules)) drops.add_drop_parts(part);

    std::vector<PlannedBuild> builds = PlanBuilds(*set, own, rules);
    // An error must not outlast its rows. A set that clones share may still have failing jobs of theirs.
    if (builds.empty() && visit.registry->ClaimantsOf(set->id).size() == 1) failures_.ForgetSet(set->id);
    if (transition.retiring.contains(set->id))
      std::erase_if(builds, [&](const PlannedBuild& build) { return !set->PartOf(build.sources.front()); });
    // Beside a slow sort, a summary that the traffic needs repays building it twice.
    if (is_hurried || !claim.is_chosen || !is_summary) {
      std::erase_if(builds, [&](const PlannedBuild& build) {
        return std::ranges::any_of(build.sources, [&](const DataFile& file) { return unsorted.contains(file.id()); });
      });
    }
    const double unserved =
        std::ranges::fold_left(builds | std::views::transform(&PlannedBuild::unserved_rows), 0.0, std::plus());
    const bool is_urgent =
        visit.is_complete || (!transition.minor.contains(set->id) &&
                              unserved > kUrgentShare * static_cast<double>(visit.table->row_count()));
    if (set->parts.empty() && !builds.empty()) builds = {std::ranges::max(builds, {}, &PlannedBuild::rows)};
    for (PlannedBuild& build : builds | std::views::reverse) {
      BuildJob job{set, std::move(build.sources)};
      for (const DataFile& source : job.sources) {
        const auto* part = set->PartOf(source);
        if (part && !std::ranges::contains(job.replaced, part)) job.replaced.push_back(part);
      }
      // Queries that lack a summary can take all cores, and would then keep it from being built or mended.
      const bool is_missed = !visit.is_complete && is_summary && (claim.is_chosen || !job.replaced.empty());
      job.is_hurried = is_urgent ? is_hurried || is_missed : is_missed && transition.minor.contains(set->id);
      tasks.push_back({std::move(job), is_urgent, !claim.is_chosen, build.unserved_rows,
                       transition.gains.contains(set->id) ? transition.gains.at(set->id) : 0,
                       build.unserved_rows >= static_cast<double>(build.rows)});
    }
  };
  // Queries wait for the same probes.
  visit.WithTools(*this, Pace::kHurried, [&](const BuildTools& tools) {
    for (const auto& claim : visit.registry->ClaimsOf(table)) {
      const catalog::DerivedSet& set = *visit.registry->sets().at(claim.definition);
      // Another coordinator may have claimed it for columns that the visit's snapshot lacks.
      if (!catalog::Fits(set.definition->stored, visit.table->definition())) continue;
      try {
        plan_set(claim, tools);
        failures_.Forget({set.id, kWholeSet});
      } catch (...) {
        NoteFailure(visit, set, nullptr, !claim.is_chosen, CurrentError());
      }
    }
  });
  Commit(std::move(drops), visit.cancel);

  std::erase_if(tasks, [&](const Task& task) { return !visit.is_complete && failures_.IsPaused(task.key()); });
  // Refreshes never end, so they follow the rows that have no part at all.
  std::ranges::stable_sort(tasks, std::greater(), [](const Task& task) {
    return std::tuple(task.is_urgent, task.is_urgent && task.job.replaced.empty(), task.job.set->parts.empty(),
                      task.is_urgent && task.serves_nothing, task.is_urgent || task.job.is_hurried ? task.gain : 0,
                      task.is_urgent ? 0 : task.unserved_rows);
  });
  return tasks;
}

void Upkeep::Build(const Visit& visit, const Task& task) {
  const Instant began = Now();
  const Pace pace = task.job.is_hurried ? Pace::kHurried : task.is_urgent ? Pace::kAsQueries : Pace::kBehindQueries;
  const Duration work = visit.WithTools(*this, pace, [&](const BuildTools& tools) {
    catalog::pb::DerivedChange change;
    catalog::pb::DerivedPart& part = *change.add_add_parts();
    part = builders_.at(task.job.set->definition->stored.kind())->Build(task.job, tools);
    part.set_definition(task.job.set->id);
    if (part.sources().empty()) part.mutable_sources()->Assign(task.job.sources.begin(), task.job.sources.end());
    Commit(std::move(change), visit.cancel);
  });
  const double cores = kShareOfCores * static_cast<double>(ThreadsOf(*services_.cluster.roster(), visit.warehouse));
  failures_.NoteSuccess(task.key());
  if (task.is_urgent) return;
  const std::lock_guard lock(mutex_);
  paid_until_ = std::max(paid_until_, began - kMostCredit) + std::chrono::duration_cast<Duration>(work / cores);
}

void Upkeep::NoteFailure(const Visit& visit, const catalog::DerivedSet& set, const DataFile* source, bool is_declared,
                         const Error& error) {
  visit.cancel.ThrowIfCanceled();
  const std::string name = sql::NameOfDerived(visit.table->definition(), set.definition->stored);
  NoteFallback("building derived files", error, Expected::kFaultsAndRefusals);
  const BuildFailures::Job job{set.id, source ? source->id() : kWholeSet};
  if (failures_.Note(job, source ? PartIdOf(set, *source) : 0, error))
    spdlog::warn("cannot build {} just now: {}", name, error.what());
  // A build reads all rows with an administrator's rights, and any reader's view may cause it. So OPTIMIZE tells
  // neither its error's text nor whether the data has failed it.
  if (visit.is_complete && is_declared && !IsRefusal(error))
    throw Error(error.code(), "cannot build {} just now; sys.derived tells an administrator why", name);
}

// A job that failed in this coordinator's OPTIMIZE may have been done by another since, or have lost its source.
void Upkeep::ForgetPassedFailures() {
  std::map<catalog::DefinitionId, std::set<std::pair<catalog::FileId, catalog::PartId>>> sources;
  failures_.KeepOnly([&](const BuildFailures::Job& job, catalog::PartId part) {
    if (job.second == kWholeSet) return true;
    const auto [of_set, is_new] = sources.try_emplace(job.first);
    if (is_new) of_set->second = LiveSourcesWithParts(services_.meta.CopyCatalog(), job.first);
    return of_set->second.contains({job.second, part});
  });
}

void Upkeep::Commit(catalog::pb::DerivedChange change, const Cancellation& cancel) {
  if (change.ByteSizeLong() == 0) return;
  catalog::pb::Write write;
  *write.mutable_derived() = std::move(change);
  services_.meta.Commit(write, cancel);
}

std::string Upkeep::ReadAttachment(const DataFile& attachment) { return attachments_.Read(attachment); }

// Only an object that is missing or has other bytes is damaged. An outage or a refusal says nothing about it.
void Upkeep::DropDamaged(const Error& error) {
  const std::string_view message = error.what();
  const bool is_damage = error.code() == sqlstate::kMissingFile || error.code().starts_with("XX");
  if (!message.contains(catalog::kDataPrefix) || (!is_damage && error.code() != sqlstate::kIoError)) return;
  const auto note_if_named = [&](catalog::PartId part, const DataFile& object) {
    if (!message.contains(catalog::DataKey(object.id()))) return;
    const std::lock_guard lock(mutex_);
    if (!is_damage) {
      suspected_[part] = object;
    } else if (damaged_.insert(part).second) {
      spdlog::warn("a derived file will be built again: {}", message);
    }
  };
  for (const auto registry = services_.meta.PinDerived(); const auto& set : registry->sets() | std::views::values) {
    for (const auto& [id, part] : set->parts) {
      for (const catalog::pb::NewFile& file : part->stored.files()) note_if_named(id, file.file());
      for (const DataFile& attachment : part->stored.attachments()) note_if_named(id, attachment);
    }
  }
}

// A read of an object that was cut short fails with the same code as one that the store refuses.
void Upkeep::CheckSuspected() {
  std::unique_lock lock(mutex_);
  const auto suspected = std::exchange(suspected_, {});
  lock.unlock();
  for (const auto& [part, object] : suspected) {
    const std::string key = catalog::DataKey(object.id());
    const std::vector<store::ObjectInfo> listed = store_->List(key, "", 1);
    if (!listed.empty() && listed[0].key == key && listed[0].bytes == object.bytes()) continue;
    spdlog::warn("a derived file will be built again: {} is not whole in the store", key);
    const std::lock_guard again(mutex_);
    damaged_.insert(part);
  }
}

void Upkeep::DropReported(const Cancellation& cancel) {
  CheckSuspected();
  catalog::pb::DerivedChange change;
  {
    const std::lock_guard lock(mutex_);
    for (const catalog::PartId part : std::exchange(damaged_, {})) change.add_drop_parts(part);
  }
  Commit(std::move(change), cancel);
}

std::vector<sql::DerivedState> Upkeep::List(const catalog::Table& table) {
  const catalog::TableDefinition& definition = table.definition();
  const auto registry = services_.meta.PinDerived();
  std::map<catalog::DefinitionId, std::pair<catalog::pb::DerivedDefinition, bool>> all;
  for (const auto& claim : registry->ClaimsOf(definition.id)) {
    if (claim.is_chosen) all[claim.definition] = {registry->sets().at(claim.definition)->definition->stored, true};
  }
  for (const auto& declared : RequiredFor(definition)) all[catalog::IdOf(declared)] = {declared, false};
  std::vector<sql::DerivedState> states;
  for (const auto& [id, entry] : all) {
    const auto& [derived, is_chosen] = entry;
    if (!catalog::Fits(derived, definition)) continue;
    sql::DerivedState& state = states.emplace_back(sql::NameOfDerived(definition, derived), derived.kind(), is_chosen);
    state.definition = builders_.at(derived.kind())->Describe(derived, definition);
    if (!registry->sets().contains(id)) continue;
    const catalog::DerivedSet& set = *registry->sets().at(id);
    std::set<const catalog::DerivedPart*> listed;  // Unrelated tables may have the same definition.
    for (const catalog::LiveFile& live : table.Prune({})) {
      const catalog::DerivedPart* part = set.PartOf(live.file);
      if (part) state.rows_covered += live.file.row_count();
      if (!part || !listed.insert(part).second) continue;
      state.bytes += catalog::BytesOf(part->stored);
      state.objects.append_range(catalog::ObjectsOf(part->stored));
      state.files += part->stored.files_size();
      for (const auto& file : part->stored.files()) state.rows += file.file().row_count();
    }
    state.error =
        state.rows_covered < table.row_count() ? failures_.AnyErrorOf(id, services_.cluster) : failures_.ErrorOf(id);
  }
  return states;
}

}  // namespace varve::coordinator

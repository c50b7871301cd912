#include "coordinator/compaction/compactor.h"

#include <spdlog/spdlog.h>

#include "catalog/derived/derived_files.h"
#include "coordinator/compaction/merges.h"
#include "coordinator/compaction/period_plan.h"
#include "coordinator/write/bulk_load.h"
#include "placement/rendezvous.h"

namespace varve::coordinator {
namespace {

constexpr Duration kPeriod = 5s;
// After a merge has ended, this leaves its worker to the queries for a while.
constexpr Duration kPause = 500ms;
// A cluster that has just been upgraded first fills its caches. Later, only clones and restores bring old files back.
constexpr Duration kFirstSearch = 1min;
constexpr Duration kSearchPeriod = 10min;
constexpr uint64_t kFewestRowsToGoFirst = 1 << 20;
constexpr size_t kRewritesPerWorker = 3;
constexpr size_t kMostChecksumRewrites = 8;
constexpr const char* kName = "compaction";

// Past admission, which would have it compete with the users for their places.
class BackgroundExchange : public sql::Exchange {
 public:
  BackgroundExchange(Dispatcher& dispatcher, std::shared_ptr<const Cancellation> cancel, const bool& goes_first)
      : dispatcher_(dispatcher), cancel_(std::move(cancel)), goes_first_(goes_first) {}

  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override {
    fragment.is_background = true;
    // The merges of recent loads never end, and spare the queries little.
    const bool is_large = fragment.files.at(0).row_count() >= kFewestRowsToGoFirst;
    return dispatcher_.Start({.fragment = std::move(fragment),
                              .warehouse = catalog::kDefaultWarehouse,
                              .goes_first = goes_first_ && is_large},
                             cancel_);
  }

 private:
  Dispatcher& dispatcher_;
  const std::shared_ptr<const Cancellation> cancel_;
  const bool& goes_first_;
};

// If so, queries gain by its merges, and chosen copies are built only after them. A merge that has begun behind
// the queries stays there, where a busy host never runs it. The catalog says this, so it also holds for a coordinator
// that has just started.
bool IsLaidOutForQueries(const catalog::Table& table, const catalog::DerivedFiles& derived) {
  return table.definition().options.order_is_chosen() ||
         std::ranges::any_of(derived.ClaimsOf(table.definition().id), &catalog::DerivedFiles::Claim::is_chosen);
}

}  // namespace

Compactor::Compactor(const Services& services, std::string coordinator_name,
                     std::function<Hurry(catalog::TableId)> hurry_of)
    : services_(services),
      name_(std::move(coordinator_name)),
      hurry_of_(std::move(hurry_of)),
      next_search_(Now() + kFirstSearch),
      next_period_(Now() + kPeriod),
      thread_(std::bind_front(&Compactor::Work, this)) {}

void Compactor::Work(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [&] { cancel_->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
  BackgroundExchange exchange(services_.dispatcher, cancel_, goes_first_);
  std::optional<Merges> merges;
  while (!stop.stop_requested()) {
    try {
      if (!merges) merges.emplace(MergeCommitter{services_, *cancel_, Effort::kWorthwhile, kName}, exchange);
      AwaitNextVisit(*merges);
      services_.temporary_schemas.DropAbandoned(services_.meta, *services_.cluster.roster(), *cancel_);
      VisitTables(*merges);
    } catch (...) {
      spdlog::debug("no compaction for now: {}", CurrentError().what());
      if (!merges) std::this_thread::sleep_for(kPause);  // The system has refused it a thread.
    }
  }
}

void Compactor::AwaitNextVisit(Merges& merges) {
  for (Instant due = std::max(next_period_, Now() + kPause); Now() < due;) {
    for (const Merges::Ended& ended : merges.Await(due - Now())) {
      due = std::min(due, Now() + kPause);
      if (!ended.error) continue;
      try {
        std::rethrow_exception(ended.error);
      } catch (...) {
        NoteFailure(ended.table, ended.name);
      }
    }
  }
  if (Now() < next_period_) return;
  next_period_ = Now() + kPeriod;
  failed_.clear();
}

void Compactor::NoteFailure(catalog::TableId id, const catalog::TableName& name) {
  cancel_->ThrowIfCanceled();
  spdlog::warn("cannot compact {} just now: {}", catalog::DisplayName(name), CurrentError().what());
  failed_.insert(id);
  // A damaged file should not be read again before the next search.
  unchecked_.erase(id);
}

void Compactor::VisitTables(Merges& merges) {
  std::vector<placement::WorkerSeed> coordinators = {placement::SeedOf(name_)};
  for (const auto roster = services_.cluster.roster(); const placement::pb::Member& member : roster->members) {
    if (member.role() == placement::pb::Member::COORDINATOR) coordinators.push_back(placement::SeedOf(member.name()));
  }
  std::vector<std::pair<catalog::TableId, catalog::TableName>> changed;
  {
    const auto snapshot = services_.meta.Pin(kName, meta::PinScope::kTablesRead, *cancel_);
    const bool is_searching = Now() >= next_search_;
    if (is_searching) unchecked_.clear();
    std::map<catalog::TableId, catalog::Version> settled;
    for (const catalog::TableDefinition& table : snapshot->ListTables(snapshot->version())) {
      if (table.options.manual_compaction() || placement::Owner(table.id, coordinators) != 0) continue;
      if (is_searching && !catalog::UncheckedFiles(*snapshot->FindTable(table.name, snapshot->version()), 1).empty()) {
        unchecked_.insert(table.id);
      }
      auto known = settled_.extract(table.id);
      if (known && !unchecked_.contains(table.id) &&
          known.mapped() == snapshot->FindTable(table.name, snapshot->version())->last_change()) {
        settled.insert(std::move(known));
      } else if (!failed_.contains(table.id)) {
        changed.emplace_back(table.id, table.name);
      }
    }
    settled_ = std::move(settled);
    if (is_searching) next_search_ = Now() + kSearchPeriod;
  }
  const size_t workers = std::max<size_t>(1, ReadyWorkers(services_, catalog::kDefaultWarehouse).size());
  merges.SetLimits(kRewritesPerWorker * workers, workers);
  goes_first_ = std::ranges::contains(changed | std::views::keys, Hurry::kBeforeQueries, hurry_of_);
  std::ranges::sort(changed, {},
                    [&](const auto& table) { return std::pair(table.first <= last_served_, table.first); });
  for (const auto& [id, name] : changed) {
    if (!merges.HasRoomFor({})) return;
    const auto snapshot = services_.meta.Pin(kName, meta::PinScope::kTablesRead, *cancel_);
    try {
      if (const auto table = snapshot->FindTable(name, snapshot->version())) Visit(merges, snapshot, *table, workers);
    } catch (const Error&) {
      NoteFailure(id, name);
    }
  }
}

void Compactor::Visit(Merges& merges, const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::Table& table,
                      size_t workers) {
  const catalog::TableDefinition& definition = table.definition();
  if (definition.options.manual_compaction()) return;
  std::vector<MergeTask> tasks =
      PlanMerges(definition, FilesToPlan(table, Effort::kWorthwhile), Effort::kWorthwhile, workers, merges.BusyFiles());
  if (tasks.empty() && !merges.IsMerging(definition.id)) {
    if (unchecked_.contains(definition.id)) tasks = PlanChecksums(table, kMostChecksumRewrites);
    if (tasks.empty()) {
      unchecked_.erase(definition.id);
      settled_[definition.id] = table.last_change().value_or(0);
    }
  }
  // An OPTIMIZE does the large files itself. Small loads must still be merged meanwhile, since it leaves those alone.
  const auto is_large = [](const MergeTask& task) { return std::ranges::any_of(task.files, IsLarge); };
  if (std::ranges::any_of(tasks, is_large) && services_.optimized_tables.AnyContains(definition.id, services_.cluster))
    std::erase_if(tasks, is_large);
  if (std::ranges::none_of(tasks, std::bind_front(&Merges::HasRoomFor, &merges))) return;

  const bool serves_queries = IsLaidOutForQueries(table, *services_.meta.PinDerived());
  const bool is_awaited = serves_queries && IsBeingSorted(table);
  if (is_awaited)
    spdlog::info("the sort of {} hurries, since derived files wait for it", catalog::DisplayName(definition.name));
  const bool is_hurried = is_awaited || hurry_of_(definition.id) != Hurry::kNone;
  if (!is_hurried && !unhurried_.MayBegin(services_, definition.id)) return;
  for (MergeTask& task : tasks) {
    task.plan.set_is_hurried(is_hurried || serves_queries);
    if (merges.HasRoomFor(task)) merges.Add(snapshot, definition, task);
  }
  last_served_ = definition.id;
}

}  // namespace varve::coordinator

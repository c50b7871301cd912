#include "coordinator/write/compactor.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "catalog/derived/derived_files.h"
#include "coordinator/write/bulk_load.h"
#include "coordinator/write/compaction.h"
#include "placement/rendezvous.h"

namespace varve::coordinator {
namespace {

constexpr Duration kPeriod = 5s;
// Between rounds that had work, which leaves the workers to the queries for a while.
constexpr Duration kPause = 500ms;
// A cluster that has just been upgraded first fills its caches. Later, only clones and restores bring old files back.
constexpr Duration kFirstSearch = 1min;
constexpr Duration kSearchPeriod = 10min;
constexpr size_t kRewritesPerWorker = 3;
constexpr const char* kName = "compaction";

// Past admission, which would have it compete with the users for their places.
class BackgroundExchange : public sql::Exchange {
 public:
  BackgroundExchange(Dispatcher& dispatcher, std::shared_ptr<const Cancellation> cancel)
      : dispatcher_(dispatcher), cancel_(std::move(cancel)) {}

  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override {
    fragment.is_background = true;
    return dispatcher_.Start({std::move(fragment), catalog::kDefaultWarehouse}, cancel_);
  }

 private:
  Dispatcher& dispatcher_;
  const std::shared_ptr<const Cancellation> cancel_;
};

// Chosen files are built after the sort, and a sort that has begun behind the queries stays there, where a busy host
// never runs it. The catalog says this, so it also holds for a coordinator that has just started.
bool IsSortAwaited(const catalog::Table& table, const catalog::DerivedFiles& derived) {
  return std::ranges::any_of(derived.ClaimsOf(table.definition().id), &catalog::DerivedFiles::Claim::is_chosen) &&
         IsBeingSorted(table);
}

}  // namespace

Compactor::Compactor(const Services& services, std::string coordinator_name,
                     std::function<bool(catalog::TableId)> is_hurried)
    : services_(services),
      name_(std::move(coordinator_name)),
      is_hurried_(std::move(is_hurried)),
      next_search_(Now() + kFirstSearch),
      thread_(std::bind_front(&Compactor::Work, this)) {}

void Compactor::Work(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [&] { cancel_->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (bool busy = false;;) {
    std::condition_variable_any().wait_for(lock, stop, busy ? kPause : kPeriod, [] { return false; });
    if (stop.stop_requested()) return;
    try {
      services_.temporary_schemas.DropAbandoned(services_.meta, *services_.cluster.roster(), *cancel_);
      busy = VisitTables();
    } catch (...) {
      spdlog::debug("no compaction for now: {}", CurrentError().what());
      busy = false;
    }
  }
}

bool Compactor::VisitTables() {
  std::vector<placement::WorkerSeed> coordinators = {placement::SeedOf(name_)};
  for (const auto roster = services_.cluster.roster(); const placement::pb::Member& member : roster->members) {
    if (member.role() == placement::pb::Member::COORDINATOR) coordinators.push_back(placement::SeedOf(member.name()));
  }
  std::vector<catalog::TableName> changed;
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
      } else {
        changed.push_back(table.name);
      }
    }
    settled_ = std::move(settled);
    if (is_searching) next_search_ = Now() + kSearchPeriod;
  }
  bool busy = false;
  for (const catalog::TableName& name : changed) {
    busy |= Visit(services_.meta.Pin(kName, meta::PinScope::kTablesRead, *cancel_), name);
  }
  return busy;
}

bool Compactor::Visit(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::TableName& name) {
  const auto table = snapshot->FindTable(name, snapshot->version());
  if (!table || table->definition().options.manual_compaction()) return false;
  BackgroundExchange exchange(services_.dispatcher, cancel_);
  try {
    const size_t workers = std::max<size_t>(1, ReadyWorkers(services_, catalog::kDefaultWarehouse).size());
    Compaction compaction{services_, exchange, *cancel_, Effort::kWorthwhile, kRewritesPerWorker * workers,
                          kName,     workers};
    const catalog::TableId id = table->definition().id;
    const bool is_awaited = IsSortAwaited(*table, *services_.meta.PinDerived());
    if (is_awaited) spdlog::info("the sort of {} hurries, since derived files wait for it", catalog::DisplayName(name));
    compaction.is_hurried = is_awaited || is_hurried_(id);
    if (compaction.RunRound(snapshot, *table)) return true;
    // After a failure, as of a damaged file, the table waits for the next search.
    if (unchecked_.erase(id) != 0 && compaction.AddChecksums(snapshot, *table)) {
      unchecked_.insert(id);
      return true;
    }
    if (!compaction.leaves_work) settled_[id] = table->last_change().value_or(0);
  } catch (const Error& error) {
    cancel_->ThrowIfCanceled();
    spdlog::warn("cannot compact {} just now: {}", catalog::DisplayName(name), error.what());
  }
  return false;
}

}  // namespace varve::coordinator

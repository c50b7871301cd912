#include "coordinator/services/warehouse_exchange.h"

#include <spdlog/spdlog.h>

#include <random>
#include "sql/content_names.h"
#include "sql/short_cuts.h"

namespace varve::coordinator {
namespace {

// Stops its scan as soon as the statement is canceled, also while that waits for a client that may never read.
class StatementStream : public sql::BatchStream {
 public:
  StatementStream(std::unique_ptr<sql::BatchStream> scan, std::shared_ptr<const Cancellation> cancel)
      : cancel_(std::move(cancel)), scan_(std::move(scan)), on_cancel_(cancel_->token(), [this] { scan_ = nullptr; }) {}

  std::optional<std::string> Next() override {
    const auto scan = scan_.load();
    cancel_->ThrowIfCanceled();
    std::optional<std::string> batch = scan->Next();
    last_group_ = scan->last_group();
    return batch;
  }

  uint32_t last_group() const override { return last_group_; }

  sql::ScanCounters counters() const override {
    const auto scan = scan_.load();
    return scan ? scan->counters() : sql::ScanCounters();
  }

 private:
  const std::shared_ptr<const Cancellation> cancel_;
  std::atomic<std::shared_ptr<sql::BatchStream>> scan_;  // Null once canceled.
  uint32_t last_group_ = 0;
  std::stop_callback<std::function<void()>> on_cancel_;
};

// A test that forces small partitions gets about so many.
constexpr uint32_t kSmallPartitions = 5;

// Equal for fragments that compute the same.
std::string Identity(const sql::Fragment& fragment) {
  std::string identity = fmt::format("{}:{}", fragment.plan.size(), fragment.plan);
  for (const catalog::pb::DataFile& file : fragment.files) identity += sql::ContentName(file);
  for (const sql::ShuffleInput& input : fragment.inputs) identity += fmt::format(" @{}", fmt::ptr(input.shuffle.get()));
  return identity;
}

schedule::ScanSize SizeOf(const sql::Fragment& fragment) {
  schedule::ScanSize size{.files = fragment.files.size()};
  for (const catalog::pb::DataFile& file : fragment.files) {
    size.rows += file.row_count();
    size.units += file.row_groups();
  }
  return size;
}

class DispatchingExchange : public sql::Exchange {
 public:
  DispatchingExchange(const Services& services, std::shared_ptr<catalog::Snapshot> snapshot, const Settings& settings,
                      std::shared_ptr<QueryRun> run)
      : services_(services),
        snapshot_(std::move(snapshot)),
        warehouse_(settings.warehouse()),
        stealing_(settings.work_stealing()),
        spares_(settings.Show("shuffle_spares")),
        has_small_partitions_(sql::ShortCuts::Of(settings.all()).Forces("small_partitions")),
        run_(std::move(run)) {}

  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override {
    const bool is_stage = fragment.single_run || !fragment.inputs.empty();
    schedule::ScanRequest request = Admit(std::move(fragment), is_stage);
    return std::make_unique<StatementStream>(
        services_.dispatcher.Start(std::move(request), run_->cancel(), Watcher(), &services_.spool_folders),
        run_->cancel());
  }

  std::shared_ptr<sql::Shuffle> StartShuffle(sql::Fragment fragment) override {
    std::string identity = Identity(fragment);
    const auto salvaged = salvaged_.extract(identity);
    auto shuffle = salvaged
                       ? salvaged.mapped()
                       : services_.dispatcher.StartShuffle(Admit(std::move(fragment), true), run_->cancel(), Watcher());
    shuffles_.emplace(std::move(identity), shuffle);
    return shuffle;
  }

  void Restart() override {
    if (query_ != 0) spdlog::info("query {} starts again, after lost rows or with another plan", run_->id());
    ++attempt_;
    for (const auto& [identity, weak] : std::exchange(shuffles_, {})) {
      const std::shared_ptr<sql::Shuffle> shuffle = weak.lock();
      if (shuffle && Dispatcher::HasFinished(*shuffle)) salvaged_.emplace(identity, shuffle);
    }
  }

  bool is_admitted = true;
  Pace pace = Pace::kAsQueries;

 private:
  // The snapshot may be from before a drop, and the roster from before a creation, so the newest catalog decides.
  void ComeToWarehouse() {
    if (snapshot_) RequireWarehouse(*snapshot_, warehouse_);
    run_->ticket().NoteAtWarehouse();  // From here on, a drop cancels the statement.
    if (std::ranges::contains(services_.cluster.roster()->warehouses, warehouse_, &catalog::pb::Warehouse::name))
      return;
    const auto newest = services_.meta.PinEvenUnleased("warehouse", meta::PinScope::kTablesRead, *run_->cancel());
    RequireWarehouse(*newest, warehouse_);
  }

  schedule::ScanRequest Admit(sql::Fragment fragment, bool is_stage) {
    ComeToWarehouse();
    // Other statements wait for a probe, and read rows if it comes late. In a queue it would keep an overload going.
    const bool is_probe =
        is_admitted && fragment.is_background &&
        std::ranges::contains(services_.cluster.roster()->members, warehouse_, &placement::pb::Member::warehouse);
    const bool is_users = is_admitted && !is_probe;
    fragment.is_background = !is_users;
    if (is_users && !fragment.files.empty()) run_->Admit(SizeOf(fragment));
    schedule::ScanRequest request{std::move(fragment), warehouse_, stealing_};
    request.is_long = pace == Pace::kBehindQueries || (is_users && run_->ticket().is_long());
    request.is_light = is_users ? run_->IsLight() : is_probe || pace >= Pace::kHurried;
    request.goes_first = pace == Pace::kBeforeQueries;
    if (is_users) request.waited_for_workers = run_->ticket().TakeWaitForWorkers();
    request.buffer_bytes = services_.queries.ScanBufferBytes();
    if (!is_stage) return request;
    if (query_ == 0) {
      std::random_device random;
      query_ = (uint64_t{random()} << 31) + random() + 1;
      on_cancel_.emplace(run_->cancel()->token(), [this] { services_.dispatcher.Cancel(query_); });
    }
    request.query = query_;
    request.attempt = attempt_;
    if (spares_ != "auto") request.keeps_spares = spares_ == "always";
    if (has_small_partitions_ && request.fragment.driven_by_partitions()) {
      request.least_partitions = kSmallPartitions;
      sql::NoteTaken("small_partitions");
    }
    return request;
  }

  Dispatcher::Watcher Watcher() const {
    return {std::bind_front(&QueryRun::SetCounters, run_), std::bind_front(&QueryRun::NoteOutputRead, run_),
            std::bind_front(&QueryRun::NoteWorkersCpu, run_), [run = run_] { run->ticket().NoteCold(); }};
  }

  const Services& services_;
  const std::shared_ptr<catalog::Snapshot> snapshot_;  // Null if the caller has found the warehouse.
  const std::string warehouse_;
  const bool stealing_;
  const std::string spares_;
  const bool has_small_partitions_;
  const std::shared_ptr<QueryRun> run_;

  uint64_t query_ = 0;
  uint32_t attempt_ = 0;
  // By identity: those of this attempt, and those that earlier ones have finished.
  std::multimap<std::string, std::weak_ptr<sql::Shuffle>> shuffles_;
  std::multimap<std::string, std::shared_ptr<sql::Shuffle>> salvaged_;
  std::optional<std::stop_callback<std::function<void()>>> on_cancel_;
};

}  // namespace

void RequireWarehouse(catalog::Snapshot& snapshot, const std::string& name) {
  if (std::ranges::contains(snapshot.Warehouses(), name, &catalog::pb::Warehouse::name)) return;
  throw Error(sqlstate::kUndefinedObject, "warehouse \"{}\" does not exist", name);
}

std::shared_ptr<sql::Exchange> WarehouseExchange(const Services& services, std::shared_ptr<catalog::Snapshot> snapshot,
                                                 const Settings& settings, std::shared_ptr<QueryRun> run) {
  return std::make_shared<DispatchingExchange>(services, std::move(snapshot), settings, std::move(run));
}

std::shared_ptr<sql::Exchange> UnadmittedExchange(const Services& services, std::shared_ptr<catalog::Snapshot> snapshot,
                                                  const std::string& warehouse, std::shared_ptr<QueryRun> run,
                                                  Pace pace) {
  Settings settings(services.engine, "");
  settings.Set("warehouse", warehouse);
  auto exchange = std::make_shared<DispatchingExchange>(services, std::move(snapshot), settings, std::move(run));
  exchange->is_admitted = false;
  exchange->pace = pace;
  return exchange;
}

}  // namespace varve::coordinator

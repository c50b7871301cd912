#include "coordinator/warehouse_exchange.h"

namespace varve::coordinator {
namespace {

// Stops its scan as soon as the statement is canceled, also while that waits for a client that may never read.
class StatementStream : public sql::BatchStream {
 public:
  StatementStream(std::unique_ptr<sql::BatchStream> scan, std::shared_ptr<QueryRun> run)
      : run_(std::move(run)),
        scan_(std::move(scan)),
        on_cancel_(run_->cancel()->token(), [this] { scan_ = nullptr; }) {}

  ~StatementStream() override {
    run_->NoteOutputRead(counters().output_bytes - std::min(bytes_read_, counters().output_bytes));
  }

  std::optional<std::string> Next() override {
    const auto scan = scan_.load();
    run_->cancel()->ThrowIfCanceled();
    std::optional<std::string> batch = scan->Next();
    last_group_ = scan->last_group();
    bytes_read_ += batch ? batch->size() : 0;
    run_->NoteOutputRead(batch ? batch->size() : 0);
    return batch;
  }

  sql::ScanCounters counters() const override {
    const auto scan = scan_.load();
    return scan ? scan->counters() : sql::ScanCounters();
  }

  uint32_t last_group() const override { return last_group_; }

 private:
  const std::shared_ptr<QueryRun> run_;
  std::atomic<std::shared_ptr<sql::BatchStream>> scan_;  // Null once canceled.
  uint64_t bytes_read_ = 0;
  uint32_t last_group_ = 0;
  std::stop_callback<std::function<void()>> on_cancel_;
};

ScanSize SizeOf(const sql::Fragment& fragment) {
  ScanSize size;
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
        run_(std::move(run)) {}

  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override {
    RequireWarehouse(*snapshot_, warehouse_);
    if (!fragment.files.empty()) run_->ticket().Enter(SizeOf(fragment), *run_->cancel());
    ScanRequest request{std::move(fragment), warehouse_, stealing_};
    request.is_long = run_->ticket().is_long();
    request.buffer_bytes = services_.queries.ScanBufferBytes();
    return std::make_unique<StatementStream>(
        services_.dispatcher.Start(std::move(request), run_->cancel(), std::bind_front(&QueryRun::SetCounters, run_)),
        run_);
  }

 private:
  const Services& services_;
  const std::shared_ptr<catalog::Snapshot> snapshot_;
  const std::string warehouse_;
  const bool stealing_;
  const std::shared_ptr<QueryRun> run_;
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

}  // namespace varve::coordinator

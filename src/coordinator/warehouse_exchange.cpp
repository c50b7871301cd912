#include "coordinator/warehouse_exchange.h"

namespace varve::coordinator {
namespace {

class DispatchingExchange : public sql::Exchange {
 public:
  DispatchingExchange(Dispatcher& dispatcher, std::shared_ptr<catalog::Snapshot> snapshot, const Settings& settings,
                      std::shared_ptr<QueryRun> run)
      : dispatcher_(dispatcher),
        snapshot_(std::move(snapshot)),
        warehouse_(settings.warehouse()),
        stealing_(settings.work_stealing()),
        run_(std::move(run)) {}

  std::unique_ptr<sql::BatchStream> Start(sql::Fragment fragment) override {
    RequireWarehouse(*snapshot_, warehouse_);
    return dispatcher_.Start({std::move(fragment), warehouse_, stealing_}, run_->cancel(),
                             std::bind_front(&QueryRun::SetCounters, run_));
  }

 private:
  Dispatcher& dispatcher_;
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

std::shared_ptr<sql::Exchange> WarehouseExchange(Dispatcher& dispatcher, std::shared_ptr<catalog::Snapshot> snapshot,
                                                 const Settings& settings, std::shared_ptr<QueryRun> run) {
  return std::make_shared<DispatchingExchange>(dispatcher, std::move(snapshot), settings, std::move(run));
}

}  // namespace varve::coordinator

#include "exec/executor.h"

#include <duckdb.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/main/settings.hpp>

#include <algorithm>
#include <limits>
#include <mutex>
#include <optional>
#include <vector>

#include "base/waiting.h"
#include "embedded/instance.h"
#include "embedded/key_set_filter.h"
#include "embedded/zoned_call.h"
#include "exec/batch_merger.h"
#include "exec/fragment/runner.h"
#include "exec/kernels/kernels.h"
#include "exec/object_reader.h"
#include "exec/write/fragment_writer.h"
#include "scan/file_scanner.h"
#include "sql/aggregates/set_functions.h"
#include "sql/dialect/rewrite.h"
#include "sql/fragment/fragment_plan.h"
#include "sql/object_scan.h"
#include "sql/wire/range_route.h"

namespace varve::exec {
namespace {

// A run takes no further unit once its batch is expected to be this large.
constexpr size_t kTargetBatchBytes = 8 << 20;
// An aggregate's size shows only when the run ends, so runs are limited in rows, by the bytes per row seen so far.
constexpr uint64_t kFirstRunRows = 1 << 20;
constexpr uint64_t kMaxRunGrowth = 4;

class Fragment : public OpenFragment {
 public:
  explicit Fragment(RunnerSetup setup)
      : setup_(std::move(setup)), builder_(std::make_shared<Runner>(setup_, nullptr)), idle_{builder_} {
    builder_->PrefetchJoins();
  }

  std::string Run(columns::UnitSource& units) override { return RunInPieces(units, nullptr); }

  std::string RunInPieces(columns::UnitSource& units, sql::Overflow* overflow) override {
    return embedded::IntoDuckDb([&] {
      BuildJoinsOnce();
      auto [runner, row_limit] = TakeRunner();
      Runner::Result result = runner->Run(units, {.rows = row_limit, .bytes = kTargetBatchBytes}, overflow);
      ReturnRunner(std::move(runner), result);
      return std::move(result.batch);
    });
  }

  void Prefetch(const columns::Unit& unit) override {
    if (!builder_->driving_scan() || builder_->driving_scan()->function.name == sql::kObjectScanName) return;
    const duckdb::PhysicalTableScan& scan = *builder_->driving_scan();
    std::unique_lock lock(mutex_);
    const duckdb::TableFilterSet* filters = join_filters_ ? join_filters_.get() : scan.table_filters.get();
    lock.unlock();
    embedded::IntoDuckDb([&] { setup_.scanner.Prefetch(MakeRequest(scan, filters, setup_.reads), unit); });
  }

 private:
  void BuildJoinsOnce() {
    const auto build_lock = LockWaiting(build_mutex_);
    if (build_error_) throw Error(*build_error_);
    if (std::exchange(built_, true)) return;
    try {
      joins_fit_ = builder_->BuildJoins();
    } catch (...) {
      build_error_ = embedded::CurrentDuckDbError();
      throw Error(*build_error_);
    }
    const std::lock_guard lock(mutex_);
    if (!joins_fit_) idle_.clear();
    const duckdb::PhysicalTableScan* scan = builder_->driving_scan();
    if (!scan || !scan->dynamic_filters || !scan->dynamic_filters->HasFilters()) return;
    join_filters_ = scan->dynamic_filters->GetFinalTableFilters(*scan, scan->table_filters.get());
  }

  std::pair<std::shared_ptr<Runner>, uint64_t> TakeRunner() {
    std::unique_lock lock(mutex_);
    const uint64_t row_limit = row_limit_;
    if (idle_.empty()) {
      lock.unlock();
      return {joins_fit_ ? std::make_shared<Runner>(setup_, builder_) : std::make_shared<Runner>(setup_), row_limit};
    }
    std::shared_ptr<Runner> runner = std::move(idle_.back());
    idle_.pop_back();
    return {std::move(runner), row_limit};
  }

  void ReturnRunner(std::shared_ptr<Runner> runner, const Runner::Result& result) {
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(runner));
    if (result.rows == 0) return;
    const uint64_t fitting = result.rows * kTargetBatchBytes / std::max<size_t>(result.bytes, 1);
    row_limit_ = std::clamp<uint64_t>(fitting, 1, std::max(row_limit_, result.rows * kMaxRunGrowth));
  }

  const RunnerSetup setup_;
  const std::shared_ptr<Runner> builder_;

  std::mutex build_mutex_;  // Held while building, so that other threads wait for the tables.
  bool built_ = false;
  bool joins_fit_ = true;  // Otherwise each run builds them again, and spills.
  std::optional<Error> build_error_;

  std::mutex mutex_;
  std::vector<std::shared_ptr<Runner>> idle_;  // At most as many as there were runs at once.
  uint64_t row_limit_ = kFirstRunRows;
  duckdb::unique_ptr<duckdb::TableFilterSet> join_filters_;  // With the scan's own; set once.
};

std::unique_ptr<duckdb::DBConfig> WorkerConfig(const ExecutorOptions& options) {
  auto config = embedded::InstanceConfig({.scratch_dir = options.scratch_dir, .memory_bytes = options.memory_bytes});
  // Rules out the one kind of join that has no probing half, the IEJoin.
  config->options.set_variables[duckdb::MergeJoinThresholdSetting::Name] =
      duckdb::Value::UBIGINT(std::numeric_limits<uint64_t>::max());
  return config;
}

}  // namespace

struct Executor::State {
  State(const ExecutorOptions& options, cache::ChunkReader& reader)
      : database(nullptr, WorkerConfig(options).get()),
        scanner(*database.instance, reader),
        writer(options.writes, *database.instance, scanner) {
    duckdb::ExtensionLoader loader(*database.instance, "varve");
    loader.RegisterFunction(TableReaderFunction());
    loader.RegisterFunction(ObjectReaderFunction(writer));
    loader.RegisterFunction(sql::RangeRouteFunction());
    loader.RegisterFunction(embedded::KeySetFunction());
    loader.RegisterFunction(embedded::ZonedCallFunction());
    sql::RegisterSetFunctions(loader);
    sql::dialect::InstallFunctions(*database.instance);
  }

  duckdb::DuckDB database;
  scan::FileScanner scanner;
  kernels::Kernels kernels{*database.instance, scanner};
  FragmentWriter writer;
};

Executor::Executor(ExecutorOptions options, cache::ChunkReader& reader)
    : state_(embedded::IntoDuckDb([&] { return std::make_unique<State>(options, reader); })) {}

Executor::~Executor() = default;

scan::Residence& Executor::residence() { return state_->scanner.residence(); }

std::shared_ptr<OpenFragment> Executor::Open(const std::string& plan, std::shared_ptr<cache::ReadContext> reads,
                                             std::shared_ptr<ShuffleSession> shuffles) {
  return embedded::IntoDuckDb([&] {
    sql::pb::FragmentPlan parsed = sql::ParsePlan(plan);
    const bool writes = parsed.has_write();
    pb::WritePlan write;
    if (!write.ParseFromString(parsed.write())) throw Error(sqlstate::kCorrupt, "a fragment's plan is damaged");
    std::shared_ptr<OpenFragment> rows;
    if (write.inputs().empty() && !write.has_store_input()) {
      rows = state_->kernels.Open({*state_->database.instance, state_->scanner, parsed, reads, std::move(shuffles)},
                                  [](RunnerSetup setup) { return std::make_shared<Fragment>(std::move(setup)); });
      rows = WithMerging(std::move(rows), *state_->database.instance, std::move(parsed));
    }
    return writes ? state_->writer.Open(std::move(write), std::move(rows), std::move(reads)) : rows;
  });
}

// Two messages in a row are read as one with the fields of both.
std::string WithWriting(std::string plan, const pb::WritePlan& write) {
  sql::pb::FragmentPlan more;
  more.set_format(sql::PlanFormat());
  more.set_write(write.SerializeAsString());
  return std::move(plan) + more.SerializeAsString();
}

}  // namespace varve::exec

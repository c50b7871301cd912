#pragma once

#include <duckdb.hpp>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/files.h"
#include "embedded/instance.h"
#include "load/loader.h"
#include "sql/engine/engine.h"
#include "support/local_catalog.h"
#include "support/local_exchange.h"
#include "support/memory_store.h"

namespace varve::testing {

// Tables in real files, with everything that a query needs short of the network, and plain DuckDB beside them.
class LocalWarehouse {
 public:
  static constexpr uint64_t kMemoryBytes = uint64_t{4} << 30;

  LocalWarehouse() { Plain("SET TimeZone = 'UTC'"); }

  // Throws if DuckDB refuses the statement.
  duckdb::unique_ptr<duckdb::MaterializedQueryResult> Plain(const std::string& text) {
    auto result = plain_.Query(text);
    if (result->HasError()) throw embedded::ToError(result->GetErrorObject());
    return result;
  }

  // Copies the table or view of this name from plain DuckDB. `cluster_by` holds column IDs, which count from 1.
  std::vector<catalog::pb::NewFile> Load(const std::string& name, uint64_t file_rows,
                                         const std::vector<uint32_t>& cluster_by = {}) {
    const std::vector<load::InputFile> input = {{dir_.path() / (name + ".parquet"), name + ".parquet"}};
    Plain(fmt::format("COPY {} TO '{}'", name, input[0].path.string()));
    std::mutex mutex;
    load::WriteTarget target{.new_file_id = [&] {
      const std::lock_guard lock(mutex);
      return catalog_.NewFileId();
    }};
    const Cancellation cancel;
    target.table.columns = loader_.InferColumns(input, cancel);
    target.table.options.set_file_rows(file_rows);
    target.table.options.mutable_cluster_by()->Assign(cluster_by.begin(), cluster_by.end());
    std::vector<catalog::pb::NewFile> files = loader_.WriteFiles(input, target, cancel);

    catalog::pb::Write write;
    auto& create = *AddOperation(write, name).mutable_create_table();
    create.mutable_columns()->Assign(target.table.columns.begin(), target.table.columns.end());
    AddOperation(write, name).mutable_append()->mutable_files()->Assign(files.begin(), files.end());
    catalog_.Commit(write);
    return files;
  }

  std::unique_ptr<sql::Engine> NewEngine(const sql::SplitOptions& split = {}) const {
    return std::make_unique<sql::Engine>(
        sql::EngineOptions{.scratch_dir = dir_.path() / "engine", .memory_bytes = kMemoryBytes, .split = split});
  }

  std::unique_ptr<exec::Executor> NewExecutor(uint64_t memory_bytes = kMemoryBytes) {
    return std::make_unique<exec::Executor>(
        exec::ExecutorOptions{.scratch_dir = dir_.path() / fmt::format("spill-{}", ++executors_),
                              .memory_bytes = memory_bytes},
        reader_);
  }

  sql::StatementContext NewContext(std::shared_ptr<sql::Exchange> exchange) {
    return {.snapshot = catalog_.Pin(),
            .exchange = std::move(exchange),
            .cancel = std::make_shared<Cancellation>(),
            .now = catalog_.wall};
  }

  const std::filesystem::path& dir() const { return dir_.path(); }
  MemoryStore& store() { return *store_; }

 private:
  static catalog::pb::Operation& AddOperation(catalog::pb::Write& write, const std::string& table) {
    catalog::pb::Operation& operation = *write.add_operations();
    operation.mutable_table()->set_schema(catalog::kDefaultSchema);
    operation.mutable_table()->set_name(table);
    return operation;
  }

  ScratchDir dir_;
  int executors_ = 0;
  duckdb::DuckDB database_{nullptr};
  duckdb::Connection plain_{database_};
  LocalCatalog catalog_;
  std::shared_ptr<MemoryStore> store_ = std::make_shared<MemoryStore>();
  cache::ChunkReader reader_{{.dir = dir_.path() / "cache", .capacity_bytes = kMemoryBytes}, store_};
  load::Loader loader_{{.scratch_dir = dir_.path() / "loader", .memory_bytes = kMemoryBytes, .threads = 4}, store_};
};

inline sql::Query ParseQuery(const std::string& text) { return std::get<sql::Query>(sql::Parse(text).at(0).body); }

}  // namespace varve::testing

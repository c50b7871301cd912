// Measures the loader and the scanner alone, without a cluster. journal/file-format.md says how it was used.

#include <duckdb.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <parquet_reader.hpp>

#include <fmt/ranges.h>
#include <sys/resource.h>
#include <CLI/CLI.hpp>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <ctime>
#include <thread>

#include "base/files.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "load/loader.h"
#include "scan/file_scanner.h"
#include "support/memory_store.h"

namespace varve {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCacheBytes = uint64_t{16} << 30;

struct Options {
  std::vector<std::string> files;
  int repeats = 1;
  fs::path out;
  load::LoaderOptions loader;
  catalog::pb::TableOptions table;
  int put_ms = 0;
  std::vector<std::string> queries;
};

struct Timing {
  double wall_ms = 0;
  double cpu_ms = 0;
};

// The run with the least CPU time: whatever else the machine does only adds to it.
Timing Measure(int repeats, const std::function<void()>& work) {
  std::vector<Timing> runs;
  for (int i = 0; i < repeats; ++i) {
    const auto wall = std::chrono::steady_clock::now();
    const std::clock_t cpu = std::clock();
    work();
    runs.push_back({std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - wall).count(),
                    1e3 * static_cast<double>(std::clock() - cpu) / CLOCKS_PER_SEC});
  }

  return std::ranges::min(runs, {}, &Timing::cpu_ms);
}

class FolderStore : public testing::MemoryStore {
 public:
  explicit FolderStore(const Options& options) : options_(options) { fs::create_directories(options.out); }

  void PutFile(const std::string& key, const fs::path& file) override {
    std::this_thread::sleep_for(std::chrono::milliseconds(options_.put_ms));
    fs::copy_file(file, options_.out / fs::path(key).filename(), fs::copy_options::overwrite_existing);
  }

 private:
  const Options& options_;
};

void Load(const Options& options) {
  load::Loader loader(options.loader, std::make_shared<FolderStore>(options));
  const Cancellation cancel;
  std::vector<load::InputFile> inputs;
  inputs.reserve(options.files.size());
  for (const std::string& file : options.files) inputs.push_back({file, file});
  std::atomic<catalog::FileId> last_id = 0;
  const load::WriteTarget target{{.columns = loader.InferColumns(inputs, cancel), .options = options.table},
                                 [&] { return ++last_id; }};
  std::vector<catalog::pb::NewFile> written;
  const Timing timing = Measure(options.repeats, [&] { written = loader.WriteFiles(inputs, target, cancel); });
  uint64_t bytes = 0;
  for (const auto& file : written) bytes += file.file().bytes();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::println("{} files, {} bytes, {:.1f} ms, {:.1f} ms of CPU, peak {} MB", written.size(), bytes, timing.wall_ms,
               timing.cpu_ms, usage.ru_maxrss >> 10);
}

// Parquet files with field IDs from 1, as a table function over the scanner.
struct ScannedTable : duckdb::TableFunctionInfo {
  scan::FileScanner* scanner = nullptr;
  bool keeps_parquet = false;
  std::vector<catalog::pb::Column> columns;
  std::vector<columns::Unit> units;
  uint64_t rows = 0;

  struct Bound : duckdb::TableFunctionData {
    const ScannedTable* table = nullptr;
  };

  struct Running : duckdb::GlobalTableFunctionState {
    std::unique_ptr<scan::UnitReader> reader;
    duckdb::DataChunk chunk;
    duckdb::vector<duckdb::idx_t> projection;
    size_t next_unit = 0;
  };

  void Add(duckdb::ClientContext& context, const std::string& path, catalog::FileId id, store::ObjectStore& store) {
    const duckdb::ParquetReader reader(context, duckdb::OpenFileInfo(path), duckdb::ParquetOptions());
    store.PutFile(catalog::DataKey(id), path);
    catalog::pb::DataFile file;
    file.set_id(id);
    file.set_row_count(reader.NumRows());
    file.set_bytes(fs::file_size(path));
    file.set_row_groups(reader.NumRowGroups());
    file.set_footer_bytes(reader.metadata->footer_size + 8);
    for (uint32_t group = 0; group < file.row_groups(); ++group) units.push_back({file, group});
    rows += file.row_count();
    std::vector<std::string> names;
    std::vector<duckdb::LogicalType> types;
    for (const auto& column : reader.columns) {
      names.push_back(column.name);
      types.push_back(column.type);
    }
    columns = embedded::MakeColumns(names, types);
  }

  static duckdb::unique_ptr<duckdb::FunctionData> Bind(duckdb::ClientContext&, duckdb::TableFunctionBindInput& input,
                                                       duckdb::vector<duckdb::LogicalType>& types,
                                                       duckdb::vector<std::string>& names) {
    auto bound = duckdb::make_uniq<Bound>();
    bound->table = &input.info->Cast<ScannedTable>();
    for (const auto& column : bound->table->columns) {
      names.push_back(column.name());
      types.push_back(embedded::ParseType(column.type()));
    }
    return bound;
  }

  static duckdb::unique_ptr<duckdb::GlobalTableFunctionState> Begin(duckdb::ClientContext& context,
                                                                    duckdb::TableFunctionInitInput& input) {
    const ScannedTable& table = *input.bind_data->Cast<Bound>().table;
    auto running = duckdb::make_uniq<Running>();
    scan::ScanRequest request{.filters = input.filters.get(), .reads = std::make_shared<cache::ReadContext>()};
    request.is_last_read = table.keeps_parquet;
    duckdb::vector<duckdb::LogicalType> types;
    for (size_t i = 0; i < input.column_ids.size(); ++i) {
      request.columns.push_back(table.columns.at(input.column_ids[i]));
      types.push_back(embedded::ParseType(request.columns.back().type()));
      const bool is_output = input.projection_ids.empty() || std::ranges::contains(input.projection_ids, i);
      (is_output ? running->projection : request.filter_only).push_back(i);
    }
    if (!input.projection_ids.empty()) running->projection = input.projection_ids;
    running->chunk.Initialize(context, types);
    running->reader = table.scanner->NewReader(context, request);
    return running;
  }

  static void Next(duckdb::ClientContext&, duckdb::TableFunctionInput& input, duckdb::DataChunk& out) {
    const auto& units = input.bind_data->Cast<Bound>().table->units;
    auto& running = input.global_state->Cast<Running>();
    while (!running.reader->Next(running.chunk)) {
      if (running.next_unit == units.size()) return;
      running.reader->Start(units[running.next_unit++]);
    }
    out.ReferenceColumns(running.chunk, running.projection);
  }
};

void Scan(const Options& options) {
  const ScratchDir dir;
  const auto store = std::make_shared<testing::MemoryStore>();
  duckdb::DuckDB database(dir.path() / "native.duckdb", embedded::InstanceConfig({}).get());
  duckdb::Connection connection(database);
  const auto run = [&](const std::string& query) {
    const auto result = connection.Query(query);
    if (result->HasError()) result->ThrowError();
    return result->ToString();
  };

  const auto table = duckdb::make_shared_ptr<ScannedTable>();
  for (size_t i = 0; i < options.files.size(); ++i) table->Add(*connection.context, options.files[i], i + 1, *store);
  duckdb::TableFunction function("scanner", {}, ScannedTable::Next, ScannedTable::Bind, ScannedTable::Begin);
  function.function_info = table;
  function.projection_pushdown = function.filter_pushdown = function.filter_prune = true;
  function.cardinality = [](duckdb::ClientContext&, const duckdb::FunctionData* bound) {
    return duckdb::make_uniq<duckdb::NodeStatistics>(bound->Cast<ScannedTable::Bound>().table->rows);
  };
  duckdb::ExtensionLoader(*database.instance, "bench").RegisterFunction(function);

  // The scanner's table has no statistics, and only the scans should differ.
  run("SET disabled_optimizers = 'statistics_propagation'");
  run(fmt::format("CREATE TABLE native AS FROM read_parquet(['{}']); CHECKPOINT", fmt::join(options.files, "', '")));

  fmt::println(
      "{} units. MB cached as Parquet and as forms. Then ms of CPU: on cached Parquet, while converting it,\n"
      "on forms in memory, on forms in the page cache only, and on DuckDB's own storage.",
      table->units.size());
  for (const std::string& query : options.queries) {
    const std::string ours = fmt::format(fmt::runtime(query), "scanner()");
    const std::string theirs = fmt::format(fmt::runtime(query), "native");
    const std::string expected = run(theirs);
    const auto time = [&](int repeats, const std::string& sql) {
      return Measure(repeats, [&] { VARVE_CHECK(run(sql) == expected); }).cpu_ms;
    };
    const ScratchDir cache_dir;
    std::vector<double> sizes;
    std::vector<double> times;
    for (const uint64_t memory_bytes : {kCacheBytes, uint64_t{0}}) {
      cache::ChunkReader chunks({cache_dir.path(), kCacheBytes, memory_bytes}, store);
      scan::FileScanner scanner(*database.instance, chunks);
      table->scanner = &scanner;
      if (memory_bytes != 0) {
        for (const bool keeps_parquet : {true, false}) {
          table->keeps_parquet = keeps_parquet;
          times.push_back(time(keeps_parquet ? options.repeats : 1, ours));
          sizes.push_back(static_cast<double>(chunks.cache().disk_bytes()) / 1e6);
        }
      }
      times.push_back(time(options.repeats, ours));
    }
    times.push_back(time(options.repeats, theirs));
    fmt::println("{:6.1f} | {:7.1f} | {}", fmt::join(sizes, " "), fmt::join(times, " "), query);
  }
}

}  // namespace
}  // namespace varve

int main(int argc, char** argv) {
  varve::Options options;
  options.loader.scratch_dir = std::filesystem::temp_directory_path();
  CLI::App app("Measures the loader and the scanner alone");
  app.require_subcommand(1);
  CLI::App* load = app.add_subcommand("load")->callback([&] { varve::Load(options); });
  load->add_option("--out", options.out)->required();
  load->add_option("--threads", options.loader.threads);
  load->add_option("--memory", options.loader.memory_bytes)->transform(CLI::AsSizeValue(false));
  load->add_option("--put-ms", options.put_ms);
  load->add_option_function<uint64_t>("--file-rows", [&](uint64_t rows) { options.table.set_file_rows(rows); });
  load->add_option_function<std::vector<uint32_t>>(
          "--cluster-by", [&](const auto& ids) { options.table.mutable_cluster_by()->Assign(ids.begin(), ids.end()); },
          "Column positions, from 1")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::App* scan = app.add_subcommand("scan")->callback([&] { varve::Scan(options); });
  scan->add_option("--query", options.queries, "With {} for the table")->required()->allow_extra_args(false);
  for (CLI::App* command : {load, scan}) {
    command->add_option("--repeats", options.repeats);
    command->add_option("files", options.files)->required();
  }
  CLI11_PARSE(app, argc, argv);
}

#include "exec/loader.h"

#include <algorithm>
#include <optional>

#include "base/scratch_pool.h"
#include "exec/load/column_match.h"
#include "exec/load/cursor_scan.h"
#include "exec/load/exact_cast.h"
#include "exec/load/row_order.h"
#include "exec/load/table_writer.h"
#include "exec/load/turns.h"
#include "sql/kernel.h"

namespace varve::exec {
namespace {

// A thread that sorts or reads CSV needs about this much that it cannot spill.
constexpr uint64_t kMemoryPerThread = 192 << 20;
// Rows leave the sort in order, so its threads work in parallel only if each may run some row groups ahead.
constexpr uint64_t kReadAheadPerThread = 96 << 20;
// Files of up to this share of the memory need only a few percent of it when decoded.
constexpr uint64_t kSmallLoadsPerMemory = 256;
constexpr uint64_t kDefaultMemoryBytes = 2ULL << 30;

LoaderOptions WithinMemory(LoaderOptions options) {
  if (options.memory_bytes == 0) options.memory_bytes = kDefaultMemoryBytes;
  options.threads = std::max<size_t>(1, std::min(options.threads, options.memory_bytes / kMemoryPerThread));
  return options;
}

// Whether the rows or the files may be to blame, and not the store, the memory or a cancel.
bool MayBeBadInput(const Error& error) { return !error.code().starts_with("53") && !error.code().starts_with("57"); }

}  // namespace

struct Loader::State {
  State(const LoaderOptions& options, std::shared_ptr<store::ObjectStore> store)
      : scratch(options.scratch_dir),
        database(nullptr, sql::KernelConfig({.scratch_dir = scratch.path() / "spill",
                                             .memory_bytes = options.memory_bytes / 8 * 5,
                                             .threads = options.threads})
                              .get()),
        resources{.store = std::move(store),
                  .encoder_threads = options.threads,
                  .encoder_bytes = options.memory_bytes / 10,
                  .on_file = options.on_file},
        read_ahead_bytes(std::min(options.memory_bytes / 6, options.threads * kReadAheadPerThread)),
        piece_bytes(options.memory_bytes / 8),
        small_load_bytes(options.memory_bytes / kSmallLoadsPerMemory) {
    RegisterExactCast(*database.instance);
    RegisterCursorScan(*database.instance);
  }

  // Runs work(session, scratch_dir) for one load.
  template <typename Work>
  auto Run(const Cancellation& cancel, const Work& work) {
    try {
      const ScratchPool::Loan dir(folders);
      LoadSession session(database, read_ahead_bytes, cancel);
      return work(session, dir.path());
    } catch (...) {
      cancel.ThrowIfCanceled();
      const Error error = sql::CurrentKernelError();
      if (error.code() != "53100") throw Error(error);
      throw Error(error.code(),
                  "the coordinator's disk is too full for this write; give it room, or load less at once");
    }
  }

  // One large load keeps every thread busy, and several at once would run out of memory that they cannot spill.
  std::optional<Turns::Turn> TurnIfLarge(const std::vector<SourceFile>& sources, const Cancellation& cancel) {
    uint64_t bytes = 0;
    for (const SourceFile& source : sources) bytes += std::max<uint64_t>(file_size(source.path), source.values);
    if (bytes <= small_load_bytes) return std::nullopt;
    return std::optional<Turns::Turn>(std::in_place, large_loads, cancel);
  }

  std::vector<catalog::pb::NewFile> WriteQueries(LoadSession& session, const std::vector<std::string>& queries,
                                                 const WriteTarget& target, const std::filesystem::path& dir) {
    TableWriter writer(session, resources, target, dir);
    for (const std::string& query : queries) session.Stream(query, [&](auto rows) { writer.Append(std::move(rows)); });
    return writer.Finish();
  }

  ScratchDir scratch;
  ScratchPool folders{scratch.path()};
  duckdb::DuckDB database;
  WriteResources resources;
  const uint64_t read_ahead_bytes;
  const uint64_t piece_bytes;
  const uint64_t small_load_bytes;
  Turns large_loads;
};

Loader::Loader(LoaderOptions options, std::shared_ptr<store::ObjectStore> store)
    : state_(sql::IntoKernel([&] { return std::make_unique<State>(WithinMemory(options), std::move(store)); })) {}

Loader::~Loader() = default;

std::vector<catalog::pb::Column> Loader::InferColumns(const std::vector<InputFile>& files, const Cancellation& cancel,
                                                      const InputOptions& options) {
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    const std::vector<SourceFile> sources = OpenSources(session, files, options, {}, dir);
    const auto turn = state_->TurnIfLarge(sources, cancel);
    return UniteColumns(session, sources);
  });
}

std::vector<catalog::pb::NewFile> Loader::WriteFiles(const std::vector<InputFile>& files, const WriteTarget& target,
                                                     const Cancellation& cancel, const InputOptions& options) {
  if (files.empty()) return {};
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    const std::vector<SourceFile> sources = OpenSources(session, files, options, target.table.columns, dir);
    const std::string query = SelectSql(sources, target.table.columns);
    const auto turn = state_->TurnIfLarge(sources, cancel);
    try {
      const bool is_large_sort = turn && !target.table.options.cluster_by().empty();
      const auto queries = is_large_sort ? SortedPieces(session, sources, target.table, state_->piece_bytes)
                                         : std::vector{Sorted(query, target.table)};
      return sql::IntoKernel([&] { return state_->WriteQueries(session, queries, target, dir); });
    } catch (const Error& error) {
      if (MayBeBadInput(error)) ThrowFirstBadRow(session, sources, target.table.columns);
      throw;
    }
  });
}

std::vector<catalog::pb::NewFile> Loader::WriteRows(const RowSource& rows, const WriteTarget& target,
                                                    const Cancellation& cancel) {
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    if (!target.table.options.cluster_by().empty()) {
      std::optional<Turns::Turn> turn;
      if (target.waits_to_sort) turn.emplace(state_->large_loads, cancel);
      return state_->WriteQueries(session, {Sorted(CursorSql(session, rows, target.table.columns), target.table)},
                                  target, dir);
    }
    TableWriter writer(session, state_->resources, target, dir);
    while (const duckdb::DataChunk* chunk = rows()) {
      cancel.ThrowIfCanceled();
      writer.AppendCopy(*chunk);
    }
    return writer.Finish();
  });
}

}  // namespace varve::exec

#include "load/loader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <future>
#include <optional>
#include <ranges>

#include "base/in_parallel.h"
#include "base/scratch_pool.h"
#include "base/thread_priority.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "load/head_start.h"
#include "load/iceberg/sources.h"
#include "load/period_sort.h"
#include "load/row_order.h"
#include "load/sources/column_match.h"
#include "load/sources/csv_scan.h"
#include "load/sources/dead_rows.h"
#include "load/sources/new_columns.h"
#include "load/support/vector_allowance.h"
#include "load/values/exact_cast.h"
#include "load/values/exported_places.h"
#include "load/write/mask_writer.h"
#include "load/write/splicer.h"
#include "load/write/table_writer.h"
#include "store/outage.h"

namespace varve::load {
namespace {

// A thread that sorts or reads CSV needs about this much that it cannot spill.
constexpr uint64_t kMemoryPerThread = 192 << 20;
// Rows are read in order, so threads work in parallel only if each may run some row groups ahead.
constexpr uint64_t kReadAheadPerThread = 32 << 20;
// Longer runs would sort more slowly, for want of the processor's cache.
constexpr uint64_t kMostRunBytes = 40 << 20;
constexpr uint64_t kRunsPerMemory = 6;
// Files of up to this share of the memory need only a few percent of it when decoded.
constexpr uint64_t kSmallLoadsPerMemory = 256;
// Nor may one chunk of a small load's columns take more than this share.
constexpr uint64_t kSmallChunksPerMemory = 32;
// What a statement that inserts holds at once: its values, their casts and its result.
constexpr uint64_t kChunksOfInsert = 3;
constexpr uint64_t kDefaultMemoryBytes = 2ULL << 30;

LoaderOptions WithinMemory(LoaderOptions options) {
  if (options.memory_bytes == 0) options.memory_bytes = kDefaultMemoryBytes;
  options.threads = std::max<size_t>(1, std::min(options.threads, options.memory_bytes / kMemoryPerThread));
  return options;
}

size_t MostColumns(const std::vector<SourceFile>& sources) {
  size_t columns = 0;
  for (const SourceFile& source : sources) columns = std::max(columns, source.layout.names.size());
  return columns;
}

uint64_t ArrayBytesOf(const std::vector<catalog::pb::Column>& columns) {
  uint64_t bytes = 0;
  for (const auto& column : columns) bytes += ArrayBytes(embedded::ParseType(column.type()));
  return bytes;
}

void NoticeEmpty(const std::vector<InputFile>& files, const std::vector<SourceFile>& sources, const Notify& notify) {
  const size_t count = files.size() - sources.size();
  if (count == 0) return;
  const auto first = std::ranges::mismatch(files, sources, {}, &InputFile::name, &SourceFile::name).in1;
  notify(fmt::format("{} is empty{}", first->name, count > 1 ? fmt::format(", and so are {} more", count - 1) : ""));
}

void NoticeTitles(const std::vector<SourceFile>& sources, const Notify& notify) {
  const auto first = std::ranges::find_if(sources, &SourceFile::title_lines);
  if (first == sources.end()) return;
  const auto more = std::ranges::count_if(sources, &SourceFile::title_lines) - 1;
  notify(fmt::format("{}: passed over {} title line{} above its header{}", first->name, first->title_lines,
                     first->title_lines > 1 ? "s" : "", more > 0 ? fmt::format(", and so in {} more", more) : ""));
}

// Whether the rows or the files may be to blame, and not the store, the memory or a cancel.
bool MayBeBadInput(const Error& error) { return !error.code().starts_with("53") && !error.code().starts_with("57"); }

// DuckDB's threads get the priority of the one that opens the database.
duckdb::shared_ptr<duckdb::DatabaseInstance> OpenBehindQueries(const embedded::InstanceOptions& options) {
  const auto open = [&] {
    RunBehindQueries();
    return duckdb::DuckDB(nullptr, embedded::InstanceConfig(options).get()).instance;
  };
  return std::async(std::launch::async, open).get();
}

}  // namespace

struct Loader::State {
  State(const LoaderOptions& options, std::shared_ptr<store::ObjectStore> store)
      : scratch(options.scratch_dir),
        database(*OpenBehindQueries({.scratch_dir = scratch.path() / "spill",
                                     .memory_bytes = options.memory_bytes / 8 * 5,
                                     .threads = options.threads})),
        resources{.store = std::move(store),
                  .encoder_threads = options.threads,
                  .encoder_bytes = options.memory_bytes / 10,
                  .on_file = options.on_file},
        read_ahead_bytes(std::min(options.memory_bytes / 6, options.threads * kReadAheadPerThread)),
        memory_bytes(options.memory_bytes),
        piece_bytes(options.memory_bytes / 4),
        sort_limits{options.threads, std::min(kMostRunBytes, options.memory_bytes / options.threads / kRunsPerMemory)},
        small_load_bytes(options.memory_bytes / kSmallLoadsPerMemory),
        small_chunk_bytes(options.memory_bytes / kSmallChunksPerMemory) {
    RegisterExactCast(*database.instance);
    RegisterCsvScan(*database.instance);
    RegisterDeadRows(*database.instance);
    RegisterExportedPlaces(*database.instance);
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
      const Error error = embedded::CurrentDuckDbError();
      if (error.code() != "53100" || store::IsFull(error)) throw Error(error);
      throw Error(error.code(), "a node's disk is too full for this write; give it room, or load less at once");
    }
  }

  // One large load keeps every thread busy, and several at once would run out of memory that they cannot spill.
  std::optional<Turns::Turn> TurnIfLarge(const std::vector<SourceFile>& sources,
                                         const std::vector<catalog::pb::Column>& columns, const Cancellation& cancel) {
    const uint64_t chunk_bytes = ChunkBytes(MostColumns(sources)) + ArrayBytesOf(columns);
    uint64_t bytes = 0;
    for (const SourceFile& source : sources) bytes += std::max<uint64_t>(file_size(source.path), source.values);
    if (bytes <= small_load_bytes && chunk_bytes <= small_chunk_bytes) return std::nullopt;
    return std::optional<Turns::Turn>(std::in_place, large_loads, cancel);
  }

  void AwaitTurnToDrain(Sorter& sorter, std::optional<Turns::Turn>& turn, const Cancellation& cancel) {
    if (sorter.fits_one_run()) return;
    sorter.FreeMemory();
    turn.emplace(large_loads, cancel);
  }

  std::vector<SourceFile> Open(LoadSession& session, const std::vector<InputFile>& files, const InputOptions& options,
                               const std::vector<catalog::pb::Column>& columns, const std::filesystem::path& dir) {
    const VectorAllowance::Grant room(vectors, columns.size());
    uint64_t bytes = 0;
    for (const InputFile& file : files) bytes += file_size(file.path);
    auto sources =
        OpenSources(session, files, options, columns, dir, bytes > small_load_bytes ? sort_limits.threads : 1);
    // Read as plain Parquet, a table's files would give their deleted rows too.
    VARVE_CHECK(options.iceberg || options.format.kind != pgtypes::CopyFormat::Kind::kIceberg);
    if (options.iceberg) iceberg::Adapt(session, *options.iceberg, sources, dir);
    if (!sources.empty() || files.empty() || options.is_share) return sources;
    throw Error(sqlstate::kBadFile, "{}: its first line must name the columns, but is empty", files.front().name);
  }

  SortLimits SortLimitsFor(const WriteTarget& target) const {
    SortLimits limits = sort_limits;
    limits.gives_way = !target.is_hurried;
    return limits;
  }

  Sorter NewSorter(const WriteTarget& target, const std::filesystem::path& dir, const Cancellation& cancel) {
    return SorterFor(target.table, SortLimitsFor(target), resources.EncodersFor(target), dir, cancel);
  }

  TableSort::Tools SortTools(LoadSession& session, const WriteTarget& target, const std::filesystem::path& dir) {
    // The rest is for the sorts that read their rows meanwhile, and for encoding.
    return {session, resources, SortLimitsFor(target), memory_bytes / 8 * 5, dir};
  }

  std::vector<catalog::pb::NewFile> WriteCounted(const RowSource& rows, const WriteTarget& target,
                                                 const Cancellation& cancel) {
    return Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
      TableSort sort(target, {ColumnTypes(target.table), KeyPositions(target.table), target.most_rows.value()},
                     SortTools(session, target, dir));
      while (duckdb::DataChunk* chunk = rows()) sort.Add(0, *chunk);
      sort.EndShare(0);
      std::optional<Turns::Turn> turn;
      if (!sort.PrepareToWrite()) turn.emplace(large_loads, cancel);
      return sort.Write();
    });
  }

  std::vector<catalog::pb::NewFile> WritePieces(LoadSession& session, const std::vector<Piece>& pieces,
                                                const WriteTarget& target, const std::filesystem::path& dir) {
    TableWriter writer(session, resources, target, dir);
    Sorter sorter = NewSorter(target, dir, session.cancel());
    for (const Piece& piece : pieces) {
      for (const std::string& query : piece.queries) {
        if (piece.in_order) {
          session.Stream(query, [&](auto rows) { writer.Append(SizedChunk(std::move(rows))); });
        } else {
          session.Visit(query, std::bind_front(&Sorter::Add, &sorter));
        }
      }
      if (!piece.in_order) sorter.Drain(std::bind_front(&TableWriter::Append, &writer));
    }
    return writer.Finish();
  }

  ScratchDir scratch;
  ScratchPool folders{scratch.path()};
  duckdb::DuckDB database;
  WriteResources resources;
  const uint64_t read_ahead_bytes;
  const uint64_t memory_bytes;
  const uint64_t piece_bytes;
  const SortLimits sort_limits;
  const uint64_t small_load_bytes;
  const uint64_t small_chunk_bytes;
  Turns large_loads;
  Turns sort_readers;
  Turns inserts_of_arrays;
  VectorAllowance vectors{*database.instance, sort_limits.threads};
};

class Loader::Reading {
 public:
  Reading(State& state, const std::vector<InputFile>& files, const std::vector<catalog::pb::Column>& columns,
          std::span<const uint64_t> wanted, const Cancellation& cancel, const InputOptions& options)
      : dir_(state.folders),
        session_(state.database, state.read_ahead_bytes / state.sort_limits.threads, cancel),
        columns_(columns),
        sources_(state.Open(session_, files, options, columns, dir_.path())),
        room_(state.vectors, std::max(MostColumns(sources_), columns.size())) {
    for (const std::vector<SourceFile>& group : ByLayout(sources_)) {
      const std::vector<std::string> values = ValuesSql(group, columns);
      const auto value_at = [&](uint64_t position) { return position < columns.size() ? values[position] : "true"; };
      queries_.push_back(
          fmt::format("SELECT {} FROM {}", fmt::join(wanted | std::views::transform(value_at), ", "), ScanSql(group)));
    }
  }

  duckdb::DataChunk* Next() try {
    return embedded::IntoDuckDb([&] {
      while (!(chunk_ = rows_ ? rows_() : nullptr)) {
        rows_ = nullptr;
        if (next_query_ == queries_.size()) break;
        rows_ = session_.Fetch(queries_[next_query_++]);
      }
      return chunk_.get();
    });
  } catch (const Error& error) {
    rows_ = nullptr;
    if (MayBeBadInput(error)) ThrowFirstBadRow(session_, sources_, columns_);
    throw;
  }

 private:
  const ScratchPool::Loan dir_;
  LoadSession session_;
  const std::vector<catalog::pb::Column> columns_;
  const std::vector<SourceFile> sources_;
  const VectorAllowance::Grant room_;
  std::vector<std::string> queries_;
  size_t next_query_ = 0;
  ChunkSource rows_;
  duckdb::unique_ptr<duckdb::DataChunk> chunk_;
};

Loader::Loader(LoaderOptions options, std::shared_ptr<store::ObjectStore> store)
    : state_(embedded::IntoDuckDb([&] { return std::make_unique<State>(WithinMemory(options), std::move(store)); })) {}

Loader::~Loader() = default;

store::ObjectStore& Loader::store() const { return *state_->resources.store; }

bool Loader::IsLarge(uint64_t bytes) const { return bytes > state_->small_load_bytes; }

uint64_t Loader::encoding_bytes() const { return state_->resources.encoder_bytes; }

std::optional<Turns::Turn> Loader::AwaitRoomForArrays(const std::vector<catalog::pb::Column>& columns,
                                                      const Cancellation& cancel) {
  const uint64_t bytes = kChunksOfInsert * embedded::IntoDuckDb([&] { return ArrayBytesOf(columns); });
  if (bytes <= state_->small_chunk_bytes) return std::nullopt;
  const double share = static_cast<double>(bytes) / static_cast<double>(state_->memory_bytes);
  return std::optional<Turns::Turn>(std::in_place, state_->inserts_of_arrays, cancel, share);
}

Turns::Turn Loader::AwaitRoomForSort(const Cancellation& cancel) {
  return {state_->sort_readers, cancel, 1 / static_cast<double>(state_->sort_limits.threads)};
}

std::optional<Turns::Turn> Loader::AwaitRoomToRead(uint64_t bytes, const Cancellation& cancel) {
  if (!IsLarge(bytes)) return std::nullopt;
  return std::optional<Turns::Turn>(std::in_place, state_->large_loads, cancel,
                                    1 / static_cast<double>(state_->sort_limits.threads));
}

std::shared_ptr<HeadStart> Loader::StartEarly(const catalog::TableDefinition& table, const InputOptions& options) {
  if (!LoadsAreSorted(table.options) || !options.format.rejects_table.empty()) return nullptr;
  const SortingHeadStart::Tools tools{state_->database, state_->folders, state_->large_loads,
                                      state_->resources.encoders, state_->sort_limits};
  return std::make_shared<SortingHeadStart>(tools, table, options);
}

std::vector<catalog::pb::Column> Loader::InferColumns(const std::vector<InputFile>& files, const Cancellation& cancel,
                                                      const InputOptions& options, const Notify& notify) {
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    const std::vector<SourceFile> sources = state_->Open(session, files, options, {}, dir);
    const auto turn = state_->TurnIfLarge(sources, {}, cancel);
    const VectorAllowance::Grant room(state_->vectors, MostColumns(sources));
    return UniteColumns(session, sources, turn ? std::max<size_t>(1, state_->sort_limits.threads / 2) : 1, notify);
  });
}

std::vector<catalog::pb::NewFile> Loader::WriteFiles(const std::vector<InputFile>& files, const WriteTarget& target,
                                                     const Cancellation& cancel, const InputOptions& options,
                                                     const Notify& notify) {
  if (files.empty()) return {};
  const auto notice_unmatched = [&](const std::vector<SourceFile>& sources) {
    if (notify) NoticeEmpty(files, sources, notify);
    if (notify) NoticeTitles(sources, notify);
    if (notify && options.columns.empty()) NoticeUnmatched(sources, target.table.columns, notify);
  };
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    auto* const head_start = static_cast<SortingHeadStart*>(options.head_start.get());
    if (const auto work = head_start != nullptr ? head_start->Finish(files, target.table, cancel) : nullptr) {
      notice_unmatched(work->sources);
      try {
        TableWriter writer(session, state_->resources, target, dir);
        const std::stop_callback on_cancel(cancel.token(), [&] { work->Abandon(); });
        work->sorter.Drain(std::bind_front(&TableWriter::Append, &writer));
        return writer.Finish();
      } catch (const Error& error) {
        if (error.code() != sqlstate::kNotNullViolation) throw;
        ThrowFirstBadRow(session, state_->Open(session, files, options, target.table.columns, dir),
                         target.table.columns);
        throw;
      }
    }
    std::vector<SourceFile> sources = state_->Open(session, files, options, target.table.columns, dir);
    std::vector<std::string> queries = SelectSql(sources, target.table.columns);
    notice_unmatched(sources);
    if (sources.empty()) return std::vector<catalog::pb::NewFile>();
    const auto turn = state_->TurnIfLarge(sources, target.table.columns, cancel);
    const VectorAllowance::Grant room(state_->vectors, std::max(MostColumns(sources), target.table.columns.size()));
    if (options.rejects) {
      const size_t threads = turn ? state_->sort_limits.threads : 1;
      session.InParallel(sources.size(), threads, [&](size_t file, size_t, LoadSession& own) {
        SetAsideBadRows(own, sources[file], target.table.columns, *options.rejects);
      });
      queries = SelectSql(sources, target.table.columns);
    }
    try {
      const bool sorts = LoadsAreSorted(target.table.options);
      return embedded::IntoDuckDb([&] {
        std::vector<Piece> pieces{{queries, !sorts}};
        if (sorts && turn) {
          pieces = CutIntoPieces(session, sources, target.table, state_->piece_bytes, state_->sort_limits.threads);
        }
        return state_->WritePieces(session, pieces, target, dir);
      });
    } catch (const Error& error) {
      if (MayBeBadInput(error)) ThrowFirstBadRow(session, sources, target.table.columns);
      throw;
    }
  });
}

RowSource Loader::ReadFiles(const std::vector<InputFile>& files, const std::vector<catalog::pb::Column>& columns,
                            std::span<const uint64_t> wanted, const Cancellation& cancel, const InputOptions& options) {
  const auto reading =
      embedded::IntoDuckDb([&] { return std::make_shared<Reading>(*state_, files, columns, wanted, cancel, options); });
  return [reading] { return reading->Next(); };
}

std::vector<catalog::pb::NewFile> Loader::WriteRows(const RowSource& rows, const WriteTarget& target,
                                                    const Cancellation& cancel) {
  if (LoadsAreSorted(target.table.options) && target.most_rows) return state_->WriteCounted(rows, target, cancel);
  if (LoadsAreSorted(target.table.options))
    return WriteSorted([&](const RowSink& sink) { sink.add(rows); }, target, cancel);
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    TableWriter writer(session, state_->resources, target, dir);
    for (; duckdb::DataChunk* chunk = rows(); writer.AppendCopy(*chunk)) cancel.ThrowIfCanceled();
    return writer.Finish();
  });
}

std::vector<catalog::pb::NewFile> Loader::WriteSorted(const std::function<void(const RowSink&)>& make,
                                                      const WriteTarget& target, const Cancellation& cancel) {
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    TableWriter writer(session, state_->resources, target, dir);
    Sorter sorter = state_->NewSorter(target, dir, cancel);
    const auto add = [&](const RowSource& rows) {
      for (; duckdb::DataChunk* chunk = rows(); sorter.Add(*chunk)) cancel.ThrowIfCanceled();
    };
    make({add, [&] { sorter.Discard(); }});
    // Only now, so that whatever makes the rows is not kept waiting.
    std::optional<Turns::Turn> turn;
    state_->AwaitTurnToDrain(sorter, turn, cancel);
    sorter.Drain(std::bind_front(&TableWriter::Append, &writer));
    return writer.Finish();
  });
}

std::unique_ptr<MaskWriter> Loader::NewMaskWriter() {
  return std::make_unique<MaskWriter>(state_->resources, state_->scratch.path());
}

std::vector<catalog::pb::NewFile> Loader::WritePeriods(std::span<const RowSource> shares, const PeriodCuts& cuts,
                                                       RowOrigins& origins, const WriteTarget& target,
                                                       const Cancellation& cancel) {
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    const SortLimits limits = state_->SortLimitsFor(target);
    PeriodSort sort(target, shares.size(), state_->SortTools(session, target, dir));
    const size_t threads = std::min(shares.size(), limits.threads);
    std::optional<Turns::Turn> turn;
    if (shares.size() > 1)
      turn.emplace(state_->sort_readers, cancel, static_cast<double>(threads) / static_cast<double>(limits.threads));
    InParallel(shares.size(), threads, [&](size_t share, size_t) { sort.Add(share, shares[share]); });
    if (!sort.PrepareToWrite()) turn.emplace(state_->large_loads, cancel);
    return sort.Write(cuts, origins);
  });
}

std::vector<catalog::pb::NewFile> Loader::Splice(const RowGroupSource& groups, const WriteTarget& target,
                                                 const Cancellation& cancel) {
  return state_->Run(cancel, [&](LoadSession& session, const std::filesystem::path& dir) {
    Splicer splicer(session, state_->resources, target, dir);
    while (std::optional<SplicedRowGroup> group = groups()) {
      cancel.ThrowIfCanceled();
      splicer.Append(*std::move(group));
    }
    return splicer.Finish();
  });
}

}  // namespace varve::load

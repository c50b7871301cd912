#include "scan/file_scanner.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <array>
#include <map>
#include <mutex>

#include "base/thread_pool.h"
#include "catalog/files/masked_file.h"
#include "embedded/instance.h"
#include "scan/footer_cache.h"
#include "scan/needles.h"
#include "scan/region_rows.h"
#include "scan/reorderer.h"
#include "scan/residence.h"
#include "scan/row_group_reader.h"
#include "scan/unit_plan.h"
#include "sql/hidden_columns.h"

namespace varve::scan {
namespace {

constexpr size_t kFooterThreads = 32;
constexpr size_t kMaxPrefetchesAwaitingFooters = 1024;

struct LaterPrefetch {
  ScanRequest request;
  duckdb::unique_ptr<duckdb::TableFilterSet> filters;
  columns::Unit unit;
};

// A quick look that spares planning a warm unit twice. If it errs, a read is not made ahead.
bool SeemsResident(const ScanRequest& request, const Footer& footer, uint32_t row_group,
                   const cache::DiskCache& cache) {
  const OrderPtr order = request.allows_any_order ? footer.order->current() : nullptr;
  absl::InlinedVector<size_t, 16> leaves;
  for (const auto [position, column] : std::views::enumerate(request.columns)) {
    const auto spares_it = [&](const columns::KeyFilter* filter) {
      return std::cmp_equal(filter->position, position) && !filter->key_is_read && order && order->Maps(column.id());
    };
    const FileColumn* stored = footer.schema->Find(column.id());
    if (stored == nullptr || std::ranges::any_of(request.key_filters, spares_it)) continue;
    if (!request.sealed || !IsSpared((*request.sealed)[position], *stored, footer, row_group))
      leaves.push_back(stored->first_leaf);
  }
  return footer.resident->HasAll(row_group, IdOf(order), leaves, cache.memory_losses(), [&](size_t leaf) {
    const ChunkInfo& chunk = footer.row_groups.at(row_group).chunks[leaf];
    return chunk.bounds && chunk.null_count == 0 && chunk.bounds->first == chunk.bounds->second;
  });
}

void PrefetchChunks(const std::vector<ScanColumn>& columns, FileBytes& bytes, const Footer& footer,
                    const columns::Unit& unit, const ScanRequest& request) {
  const RowGroupInfo& group = footer.row_groups.at(unit.row_group);
  if (request.only_rows && request.only_rows->Within(group.first_row, group.rows).empty()) return;
  // A request that allows any order is for a column source, which takes fewer rows too.
  const ScanOptions options{.fewer_rows = request.allows_any_order, .any_order = request.allows_any_order};
  std::optional<std::vector<ScanColumn>> of_cells;
  if (footer.schema->Find(sql::kIsCellColumn) != nullptr) ChooseMeasures(of_cells.emplace(columns), *footer.schema);
  if (const auto plan = PlanUnit(of_cells ? *of_cells : columns, footer, unit, bytes, options))
    bytes.Prefetch(plan->chunks);
}

}  // namespace

void ScanRequest::Seal() { sealed = std::make_shared<const std::vector<ScanColumn>>(ScanColumnsOf(*this)); }

struct FileScanner::State {
  State(duckdb::DatabaseInstance& database, cache::ChunkReader& reader)
      : chunks(reader),
        footers(database, chunks),
        reorderer(database, chunks, footers),
        residence(database, chunks, footers, reorderer) {}

  void PrefetchAfterFooter(const ScanRequest& request, const columns::Unit& unit);
  void ServeAwaiting(const catalog::pb::DataFile& file, const std::shared_ptr<cache::ReadContext>& reads);

  cache::ChunkReader& chunks;
  FooterCache footers;
  Reorderer reorderer;
  Residence residence;
  std::mutex mutex;
  std::map<catalog::FileId, std::vector<LaterPrefetch>> awaiting_footers;
  size_t awaiting_count = 0;
  ThreadPool footer_threads{kFooterThreads};
};

void FileScanner::State::PrefetchAfterFooter(const ScanRequest& request, const columns::Unit& unit) {
  const memory::WorkingFor shared(memory::kNobody);
  LaterPrefetch later{request, request.filters != nullptr ? request.filters->Copy() : nullptr, unit};
  later.request.filters = later.filters.get();
  later.request.key_filters.clear();
  later.request.sealed = nullptr;
  const std::lock_guard lock(mutex);
  if (awaiting_count >= kMaxPrefetchesAwaitingFooters) return;
  ++awaiting_count;
  std::vector<LaterPrefetch>& awaiting = awaiting_footers[unit.file.id()];
  awaiting.push_back(std::move(later));
  if (awaiting.size() > 1) return;
  footer_threads.Submit([this, file = unit.file, reads = request.reads] { ServeAwaiting(file, reads); });
}

void FileScanner::State::ServeAwaiting(const catalog::pb::DataFile& file,
                                       const std::shared_ptr<cache::ReadContext>& reads) {
  // The scan itself meets the same error, and reports it.
  const auto attempt = [&](const auto& step) {
    try {
      step();
    } catch (...) {
      spdlog::debug("prefetch of file {} failed: {}", file.id(), embedded::CurrentDuckDbError().what());
    }
  };
  std::shared_ptr<const Footer> footer;
  attempt([&] {
    FileBytes bytes(chunks, file, reads);
    footer = footers.Get(bytes);
  });
  std::unique_lock lock(mutex);
  const std::vector<LaterPrefetch> awaiting = std::move(awaiting_footers.extract(file.id()).mapped());
  awaiting_count -= awaiting.size();
  lock.unlock();
  if (!footer) return;
  attempt([&] {
    for (const LaterPrefetch& later : awaiting) {
      FileBytes bytes(chunks, file, later.request.reads);
      PrefetchChunks(ScanColumnsOf(later.request), bytes, *footer, later.unit, later.request);
    }
  });
}

FileScanner::FileScanner(duckdb::DatabaseInstance& database, cache::ChunkReader& reader)
    : state_(std::make_unique<State>(database, reader)) {}

FileScanner::~FileScanner() = default;

std::unique_ptr<UnitReader> FileScanner::NewReader(duckdb::ClientContext& context, ScanRequest request) {
  return std::make_unique<RowGroupReader>(context, state_->chunks, state_->footers, request);
}

std::unique_ptr<columns::ColumnSource> FileScanner::NewColumnSource(duckdb::ClientContext& context,
                                                                    const ScanRequest& request) {
  return std::make_unique<UnitColumns>(context, state_->chunks, state_->footers, request, UnitColumns::Convert::kAlways,
                                       &state_->reorderer);
}

std::vector<uint8_t> FileScanner::FindEmpty(const ScanRequest& request, std::span<const columns::Unit> units) {
  std::vector<uint8_t> flags(units.size());
  const auto share_file = [](const columns::Unit& a, const columns::Unit& b) { return a.file.id() == b.file.id(); };
  for (const std::span<const columns::Unit> of_file : units | std::views::chunk_by(share_file)) {
    const std::shared_ptr<const Footer> footer = state_->footers.Find(catalog::DataId(of_file.front().file));
    if (!footer) continue;
    const std::span<uint8_t> own_flags = std::span(flags).subspan(of_file.data() - units.data());
    FlagEmptyUnits(*request.sealed, *footer, of_file, own_flags);
    FlagUnitsOutsideRegion(*footer, of_file, own_flags);
    FlagUnitsWithoutNeedles(*request.sealed, *footer, of_file, state_->chunks.cache(), own_flags);
  }
  return flags;
}

Residence& FileScanner::residence() { return state_->residence; }

FileBytes FileScanner::BytesOf(const catalog::pb::DataFile& file, std::shared_ptr<cache::ReadContext> reads) {
  return {state_->chunks, file, std::move(reads)};
}

std::shared_ptr<const Footer> FileScanner::FooterOf(FileBytes& bytes) { return state_->footers.Get(bytes); }

void FileScanner::Prefetch(const ScanRequest& request, const columns::Unit& unit) {
  state_->footers.masks().Prefetch(unit.file, request.reads);
  // Two masks differ in few row groups.
  if (unit.file.has_except()) return;
  if (unit.file.has_mask()) return Prefetch(request, Unmasked(unit));
  const std::shared_ptr<const Footer> footer = state_->footers.Find(unit.file.id());
  if (footer && SeemsResident(request, *footer, unit.row_group, state_->chunks.cache())) return;
  const auto sealed =
      request.sealed ? request.sealed : std::make_shared<const std::vector<ScanColumn>>(ScanColumnsOf(request));
  const std::vector<ScanColumn>& columns = *sealed;
  if (NeedsNoRead(columns, unit)) return;
  FileBytes bytes(state_->chunks, unit.file, request.reads);
  if (footer) {
    PrefetchChunks(columns, bytes, *footer, unit, request);
    return;
  }
  if (bytes.is_one_chunk()) return bytes.Prefetch(std::array{bytes.footer()});
  state_->chunks.FetchNow(std::array{bytes.footer()}, request.reads);
  state_->PrefetchAfterFooter(request, unit);
}

}  // namespace varve::scan

#include "exec/file_scanner.h"

#include <spdlog/spdlog.h>

#include <array>
#include <atomic>

#include "base/thread_pool.h"
#include "exec/scan/footer_cache.h"
#include "exec/scan/row_group_reader.h"
#include "exec/scan/unit_plan.h"
#include "sql/kernel.h"

namespace varve::exec {
namespace {

constexpr size_t kFooterThreads = 16;
constexpr size_t kMaxPrefetchesAwaitingFooters = 256;

void PrefetchChunks(const std::vector<ScanColumn>& columns, FileBytes& bytes, const Footer& footer, const Unit& unit) {
  if (const auto plan = PlanUnit(columns, footer, unit)) bytes.Prefetch(plan->chunks);
}

}  // namespace

struct FileScanner::State {
  State(duckdb::DatabaseInstance& database, cache::ChunkReader& reader) : chunks(reader), footers(database) {}

  void PrefetchAfterFooter(ScanRequest request, const Unit& unit);

  cache::ChunkReader& chunks;
  FooterCache footers;
  std::atomic<size_t> awaiting_footers = 0;
  ThreadPool footer_threads{kFooterThreads};
};

void FileScanner::State::PrefetchAfterFooter(ScanRequest request, const Unit& unit) {
  if (awaiting_footers >= kMaxPrefetchesAwaitingFooters) return;
  auto filters = request.filters != nullptr ? request.filters->Copy() : nullptr;
  request.filters = filters.get();
  ++awaiting_footers;
  footer_threads.Submit([this, request = std::move(request), filters = std::move(filters), unit] {
    try {
      request.reads->cancel.ThrowIfCanceled();
      FileBytes bytes(chunks, unit.file, request.reads);
      PrefetchChunks(ScanColumnsOf(request), bytes, *footers.Get(bytes), unit);
    } catch (...) {
      // The scan itself meets the same error, and reports it.
      spdlog::debug("prefetch of file {} failed: {}", unit.file.id(), sql::CurrentKernelError().what());
    }
    --awaiting_footers;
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
  return std::make_unique<UnitColumns>(context, state_->chunks, state_->footers, request,
                                       UnitColumns::Convert::kAlways);
}

void FileScanner::Prefetch(const ScanRequest& request, const Unit& unit) {
  const std::vector<ScanColumn> columns = ScanColumnsOf(request);
  if (NeedsNoRead(columns, unit)) return;
  FileBytes bytes(state_->chunks, unit.file, request.reads);
  if (const auto footer = state_->footers.Find(unit.file.id())) {
    PrefetchChunks(columns, bytes, *footer, unit);
    return;
  }
  bytes.Prefetch(std::array{bytes.footer()});
  if (!bytes.is_one_chunk()) state_->PrefetchAfterFooter(request, unit);
}

}  // namespace varve::exec

#include "scan/reorderer.h"

#include <spdlog/spdlog.h>

#include "base/thread_priority.h"
#include "columns/part.h"
#include "columns/reorder.h"
#include "embedded/instance.h"
#include "scan/unit_columns.h"

namespace varve::scan {
namespace {

constexpr size_t kMostWaiting = 2048;
// Each takes a few MB. Beside busy queries they get about a tenth of a core each.
constexpr size_t kMostThreads = 8;
// A file's note has a copy of the maps.
constexpr uint64_t kFileBytesPerMapByte = 4;

}  // namespace

OrderedUnit::OrderedUnit(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
                         std::shared_ptr<cache::ReadContext> reads, columns::Unit unit, OrderPtr order)
    : cache_(chunks.cache()), unit_(std::move(unit)), order_(std::move(order)) {
  UnitColumns source(context, chunks, footers, {.columns = order_->columns(), .reads = std::move(reads)},
                     UnitColumns::Convert::kAlways);
  source.Start(unit_);
  std::vector<columns::Column> keys;
  keys.reserve(order_->keys.size());
  std::vector<std::vector<uint8_t>> buckets;
  for (const auto [position, key] : std::views::enumerate(order_->keys)) {
    columns::Column& column = keys.emplace_back(source.Get(position));
    if (!key.map) continue;
    const uint8_t* codes = buckets.emplace_back(key.map->BucketsOf(column)).data();
    column = {.width = 1, .rows = column.rows, .data = codes, .max_code = columns::KeyMap::kNull};
  }
  rows_ = columns::RowsByKeys(keys);
}

bool OrderedUnit::is_worthwhile() const { return !columns::IsNearlyUnchanged(rows_); }

cache::Chunk OrderedUnit::Make(const ScanColumn& column, const columns::Column& whole) const {
  const memory::WorkingFor shared(memory::kNobody);
  cache::Chunk form = columns::WithoutNulls(columns::Reorder(whole, rows_));
  cache_.Supersede(FormName(column, unit_, nullptr), FormName(column, unit_, order_), form);
  return form;
}

Reorderer::Reorderer(duckdb::DatabaseInstance& database, cache::ChunkReader& chunks, FooterCache& footers)
    : database_(database), chunks_(chunks), footers_(footers), threads_(std::min(UsableCpus(), kMostThreads)) {}

void Reorderer::Consider(const Footer& footer, const columns::Unit& unit, const OrderPtr& in_use, Instant now) {
  if (footer.row_groups[unit.row_group].rows < kLeastRowsToReorder || IsOneChunk(unit.file)) return;
  if (chunks_.cache().IsTooSmall(now)) return;
  const OrderPtr order = footer.schema->order_advisor().Advise(footer.order->current());
  if (!order || order->id == IdOf(in_use) || waiting_ >= kMostWaiting) return;
  if (order->map_bytes() * kFileBytesPerMapByte > unit.file.bytes()) return;
  if (!footer.order->Try(unit.row_group, *order, now)) return;
  const memory::WorkingFor shared(memory::kNobody);
  ++waiting_;
  threads_.Submit([this, unit] {
    RunBehindQueries();
    Reorder(unit);
    --waiting_;
  });
}

void Reorderer::Reorder(const columns::Unit& unit) try {
  const std::shared_ptr<const Footer> footer = footers_.Find(unit.file.id());
  const OrderPtr order = footer ? footer->schema->order_advisor().Advise(footer->order->current()) : nullptr;
  cache::DiskCache& cache = chunks_.cache();
  if (!order || cache.IsTooSmall(Now())) return;
  ScanRequest request{.columns = footer->schema->columns_to_reorder().List(Now()),
                      .reads = std::make_shared<cache::ReadContext>()};
  const auto is_cached = [&](const catalog::pb::Column& column) {
    return cache.ContainsOnDisk(FormName(ScanColumnsOf({.columns = {column}}).front(), unit, nullptr));
  };
  std::erase_if(request.columns, std::not_fn(is_cached));
  // A file that this worker only borrows, or that is being evicted, is not worth it.
  if (request.columns.empty() || std::ranges::none_of(order->columns(), is_cached)) return;

  const duckdb::Connection connection(database_);
  const OrderedUnit ordered(*connection.context, chunks_, footers_, request.reads, unit, order);
  if (!ordered.is_worthwhile()) return;
  UnitColumns source(*connection.context, chunks_, footers_, request, UnitColumns::Convert::kAlways);
  source.Start(unit);
  for (const auto [position, column] : std::views::enumerate(source.request()))
    ordered.Make(column, source.Get(position));
  footer->order->Set(order, cache);
  if (const OrderPtr previous = footer->order->previous()) {
    for (const ScanColumn& column : source.request()) cache.Erase(FormName(column, unit, previous));
  }
} catch (...) {
  spdlog::debug("cannot reorder a row group of file {}: {}", unit.file.id(), embedded::CurrentDuckDbError().what());
}

}  // namespace varve::scan

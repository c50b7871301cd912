#include "scan/reorderer.h"

#include <spdlog/spdlog.h>

#include "base/fallback.h"
#include "base/require.h"
#include "base/thread_priority.h"
#include "columns/part.h"
#include "columns/reorder.h"
#include "embedded/instance.h"
#include "scan/candidates.h"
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
  const uint32_t rows = source.Start(unit_);
  VARVE_REQUIRE(rows == source.part().group_rows);
  std::vector<columns::Column> keys;
  keys.reserve(order_->keys.size());
  buckets_.resize(order_->keys.size());
  for (const auto [position, key] : std::views::enumerate(order_->keys)) {
    columns::Column& column = keys.emplace_back(source.Get(position));
    if (!key.map) continue;
    const uint8_t* codes = (buckets_[position] = key.map->BucketsOf(column)).data();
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

void OrderedUnit::MakeBucketRuns() const {
  std::vector<uint8_t> sorted(rows_.size());
  for (const auto [key, buckets] : std::views::enumerate(buckets_)) {
    if (buckets.empty()) continue;
    std::ranges::transform(rows_, sorted.begin(), [&](uint32_t row) { return buckets[row]; });
    KeepBucketRuns(sorted, *order_, key, unit_, cache_);
  }
}

std::vector<uint32_t> OrderedUnit::PlacesOf(std::span<const uint32_t> positions, uint64_t first) const {
  std::vector<bool> is_sought(rows_.size());
  for (const uint32_t position : positions) is_sought[position - first] = true;
  std::vector<uint32_t> places;
  places.reserve(positions.size());
  for (const auto [place, row] : std::views::enumerate(rows_)) {
    if (is_sought[row]) places.push_back(place);
  }
  return places;
}

Reorderer::Reorderer(duckdb::DatabaseInstance& database, cache::ChunkReader& chunks, FooterCache& footers)
    : database_(database), chunks_(chunks), footers_(footers), threads_(std::min(UsableCpus(), kMostThreads)) {}

void Reorderer::CountScan(const Footer& footer, const columns::Unit& unit, const OrderPtr& in_use) {
  const Instant now = Now();
  const int scans = footer.order->CountScan(unit.row_group, now);
  if (scans == 0) return;
  const size_t columns = footer.schema->columns_to_reorder().size();
  const OrderPtr order =
      footer.schema->order_advisor().Advise(footer.order->current(), scans, static_cast<double>(columns));
  if (IdOf(order) != IdOf(in_use)) Enqueue(footer, unit, order);
}

void Reorderer::ConsiderNew(const Footer& footer, const columns::Unit& unit) {
  Enqueue(footer, unit, footer.schema->order_advisor().Proven());
}

void Reorderer::Enqueue(const Footer& footer, const columns::Unit& unit, const OrderPtr& order) {
  if (!order || footer.row_groups[unit.row_group].rows < kLeastRowsToReorder || IsOneChunk(unit.file)) return;
  if (order->map_bytes() * kFileBytesPerMapByte > unit.file.bytes() || waiting_ >= kMostWaiting) return;
  if (chunks_.cache().IsTooSmall(Now()) || !footer.order->Try(unit.row_group, *order, Now())) return;
  const memory::WorkingFor shared(memory::kNobody);
  ++waiting_;
  threads_.Submit([this, unit, from = footer.order->current(), order] {
    RunBehindQueries();
    Reorder(unit, from, order);
    --waiting_;
  });
}

void Reorderer::Reorder(const columns::Unit& unit, const OrderPtr& from, const OrderPtr& order) try {
  const std::shared_ptr<const Footer> footer = footers_.Find(unit.file.id());
  cache::DiskCache& cache = chunks_.cache();
  if (!footer || cache.IsTooSmall(Now())) return;
  if (const uint64_t now = IdOf(footer->order->current()); now != IdOf(from) && now != order->id) return;
  ScanRequest request{.columns = footer->schema->columns_to_reorder().List(Now()),
                      .reads = std::make_shared<cache::ReadContext>()};
  const auto name_of = [&](const catalog::pb::Column& column, const OrderPtr& in) {
    return FormName(ScanColumnsOf({.columns = {column}}).front(), unit, in);
  };
  const auto is_cached = [&](const catalog::pb::Column& column) {
    return cache.ContainsOnDisk(name_of(column, nullptr));
  };
  const auto is_hot = [&](const catalog::pb::Column& column) {
    return std::ranges::any_of(std::array{OrderPtr(), from, footer->order->previous()},
                               [&](const OrderPtr& in) { return cache.HeatOnDisk(name_of(column, in)).hot(); });
  };
  std::erase_if(request.columns, std::not_fn(is_cached));
  // Of a new file, none is.
  if (std::ranges::any_of(request.columns, is_hot)) std::erase_if(request.columns, std::not_fn(is_hot));
  // A file that this worker only borrows, or that is being evicted, is not worth it.
  if (request.columns.empty() || std::ranges::none_of(order->columns(), is_cached)) return;

  const duckdb::Connection connection(database_);
  const OrderedUnit ordered(*connection.context, chunks_, footers_, request.reads, unit, order);
  if (!ordered.is_worthwhile()) return;
  UnitColumns source(*connection.context, chunks_, footers_, request, UnitColumns::Convert::kAlways);
  source.Start(unit);
  for (const auto [position, column] : std::views::enumerate(source.request()))
    ordered.Make(column, source.Get(position));
  ordered.MakeBucketRuns();
  footer->order->Set(order, cache);
  if (const OrderPtr previous = footer->order->previous()) {
    for (const ScanColumn& column : source.request()) cache.Erase(FormName(column, unit, previous));
  }
} catch (...) {
  const Error error = embedded::CurrentDuckDbError();
  NoteFallback("reordering a row group", error, Expected::kFaults);
  spdlog::debug("cannot reorder a row group of file {}: {}", unit.file.id(), error.what());
}

}  // namespace varve::scan

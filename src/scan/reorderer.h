#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/thread_pool.h"
#include "scan/footer_cache.h"
#include "scan/unit_plan.h"

namespace varve::scan {

// Makes forms of one row group in one order.
class OrderedUnit {
 public:
  // Reads the keys.
  OrderedUnit(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
              std::shared_ptr<cache::ReadContext> reads, columns::Unit unit, OrderPtr order);

  bool is_worthwhile() const;
  // `whole` is in the file's order. If the cache has that form, the new one supersedes it.
  cache::Chunk Make(const ScanColumn& column, const columns::Column& whole) const;
  void MakeBucketRuns() const;
  // Where the order has these rows, ascending. The row group's first has the position `first`.
  std::vector<uint32_t> PlacesOf(std::span<const uint32_t> positions, uint64_t first) const;

 private:
  cache::DiskCache& cache_;
  const columns::Unit unit_;
  const OrderPtr order_;
  std::vector<std::vector<uint8_t>> buckets_;  // For each key with a map, in the file's order.
  std::vector<uint32_t> rows_;
};

// Puts the hot columns of hot row groups into the order that their schema's advisor chooses. It works behind queries,
// on what the cache holds already. Thread-safe.
class Reorderer {
 public:
  Reorderer(duckdb::DatabaseInstance& database, cache::ChunkReader& chunks, FooterCache& footers);

  // These two never block. `in_use` is the order that the row group's forms have now.
  void CountScan(const Footer& footer, const columns::Unit& unit, const OrderPtr& in_use);
  void ConsiderNew(const Footer& footer, const columns::Unit& unit);

 private:
  void Enqueue(const Footer& footer, const columns::Unit& unit, const OrderPtr& order);
  // Unless the file has come to have a third order meanwhile.
  void Reorder(const columns::Unit& unit, const OrderPtr& from, const OrderPtr& order);

  duckdb::DatabaseInstance& database_;
  cache::ChunkReader& chunks_;
  FooterCache& footers_;
  std::atomic<size_t> waiting_ = 0;
  ThreadPool threads_;  // Last, since its tasks use the rest.
};

}  // namespace varve::scan

#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/time.h"
#include "cache/disk_cache.h"
#include "catalog/ids.h"
#include "catalog/write.pb.h"
#include "columns/key_map.h"

namespace varve::scan {

// A column's values or, with a map, their buckets.
struct OrderKey {
  catalog::pb::Column column;
  columns::KeyMapPtr map;
};

// An order of a row group's rows other than its file's. Forms in it have its ID in their names.
struct RowOrder {
  explicit RowOrder(std::vector<OrderKey> keys);

  std::vector<catalog::pb::Column> columns() const;  // One for each key.
  bool Maps(catalog::ColumnId column) const;
  uint64_t map_bytes() const;

  std::vector<OrderKey> keys;
  uint64_t id = 0;  // Never 0, which stands for the file's order.
};
using OrderPtr = std::shared_ptr<const RowOrder>;

inline uint64_t IdOf(const OrderPtr& order) { return order ? order->id : 0; }

// Smaller row groups stay as they are.
inline constexpr uint32_t kLeastRowsToReorder = 16384;

// The order in which one file's forms are looked for first. A note of it in the cache outlives a restart and follows
// the forms to another worker. It is only a hint: a wrong one finds no forms. Thread-safe.
class FileOrder {
 public:
  FileOrder(catalog::FileId file, size_t row_groups) : file_(file), row_groups_(row_groups) {}

  // Null for the file's own.
  OrderPtr current() const;
  OrderPtr previous() const;
  OrderPtr ReadNote(cache::DiskCache& cache);
  void Set(OrderPtr order, cache::DiskCache& cache);
  // Counts a use of the note, and writes it again if it is gone.
  void KeepNote(cache::DiskCache& cache) const;

  // Counts a scan. If it is time to ask which order the row group should have, gives its scans since the file's order
  // last changed, and else 0.
  int CountScan(uint32_t row_group, Instant now);
  // False if this order was tried lately.
  bool Try(uint32_t row_group, const RowOrder& order, Instant now);

 private:
  struct RowGroup {
    int scans = 0;
    Instant asked_at;
    uint64_t tried = 0;
    Instant tried_at;
  };

  const catalog::FileId file_;
  mutable std::mutex mutex_;
  OrderPtr current_;
  OrderPtr previous_;
  std::vector<RowGroup> row_groups_;
};

}  // namespace varve::scan

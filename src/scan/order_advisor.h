#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "base/time.h"
#include "scan/order_costs.h"
#include "scan/row_order.h"

namespace varve::scan {

// What one scan's filter on one column has done in some row groups.
struct FilterTally {
  KeyName key;
  std::string type;
  FilteredRows rows;
  double buckets = 0;                // If the key has an attribute.
  std::optional<ColumnShape> shape;  // Of one of the row groups.
  // If they were sorted by a map of that attribute: the rows that a new map would have spared.
  uint64_t map = 0;
  double mapped_rows = 0;
  double wasted_rows = 0;
};

// Chooses, for the files of one schema, the order that would have cost recent scans least. No I/O. Thread-safe.
class OrderAdvisor {
 public:
  void Add(std::span<const FilterTally> tallies, double scanned_rows, double row_groups, Instant now);
  bool WantsShape(catalog::ColumnId id) const;
  // It advises no order before it has the maps for it.
  bool WantsMap(KeyName key) const;
  void SetMap(KeyName key, columns::KeyMapPtr map);
  // Keeps to `current`, which may be null, unless another order is much better, and would by now have repaid sorting
  // `columns` of a row group that has had `scans`.
  OrderPtr Advise(OrderPtr current, double scans, double columns);
  // For a new file: the best order, if it has been advised for another.
  OrderPtr Proven() const;

 private:
  struct Column {
    std::string type;
    int shapes_seen = 0;
  };
  struct MapUse {
    double rows = 0;
    double wasted_rows = 0;
  };

  void Age(Instant now);
  void Choose();
  bool IsOutdated(const columns::KeyMap& map) const;
  double CostOf(const OrderPtr& order) const;

  mutable std::mutex mutex_;
  OrderCosts costs_;
  std::map<catalog::ColumnId, Column> columns_;
  std::map<uint64_t, MapUse> map_uses_;
  Instant halved_at_;

  std::vector<KeyName> best_keys_;
  std::map<KeyName, columns::KeyMapPtr> maps_;  // For those keys.
  OrderPtr best_;
  uint64_t advised_ = 0;
  double rows_since_choice_ = 0;
};

}  // namespace varve::scan

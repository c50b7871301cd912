#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "base/time.h"
#include "scan/row_order.h"

namespace varve::scan {

// What the filters on one column have done.
struct FilterTally {
  void Count(double rows, double passing);

  catalog::ColumnId id = 0;
  std::string type;
  double removed_rows = 0;
  // Those removed by filters that leave so few that zones would find them, even among keys that hardly repeat.
  double pinpointed_rows = 0;
  // In a typical row group; 0 if they have not been counted.
  double rows_per_value = 0;
  double distinct = 0;
};

// Chooses, for the files of one schema, the order that would have spared recent scans the most rows. No I/O.
// Thread-safe.
class OrderAdvisor {
 public:
  void Add(std::span<const FilterTally> tallies, double scanned_rows, Instant now);
  bool HasCounted(catalog::ColumnId id) const;
  // Keeps to `current`, which may be null, unless another order is much better.
  OrderPtr Advise(OrderPtr current) const;

 private:
  double GainOf(const OrderPtr& order) const;
  OrderPtr Best() const;

  mutable std::mutex mutex_;
  std::map<catalog::ColumnId, FilterTally> tallies_;  // At most the schema's columns.
  double scanned_rows_ = 0;
  Instant halved_at_;
};

}  // namespace varve::scan

#pragma once

#include "sql/engine/summary_touching.h"

namespace varve::sql {

// A *place* is a day and a value of the table's first sort key, such as one store's day. Its rows lie together in a few
// row groups, however large the table is. A condition in SQL cannot skip the other row groups, since the places of one
// product have about every day and every store. So this gives each file a region with the keys of its own days.
class Places {
 public:
  // Returns nothing unless the table is sorted by periods and then by an integer or a date. The target must outlive it.
  static std::optional<Places> Of(const SummaryTarget& target);

  catalog::ColumnId time() const { return time_; }
  catalog::ColumnId key() const { return key_; }

  // Returns what may follow FROM to read `columns` as `facts`, of all rows at the places of the query's rows and of
  // some others. It is empty if there is no such file, or a day or key is NULL or infinite.
  std::optional<Probe> RowsAround(const Probe& rows, const Columns& columns) const;
  // The same for places that are listed, each as the CodeOfKey of its time and then that of its key.
  std::optional<Probe> RowsAround(const Integers& pairs, const Columns& columns) const;

 private:
  Places(const SummaryTarget& target, catalog::ColumnId time, catalog::ColumnId key)
      : target_(target), time_(time), key_(key) {}

  const SummaryTarget& target_;
  const catalog::ColumnId time_;
  const catalog::ColumnId key_;
};

}  // namespace varve::sql

#pragma once

#include <map>
#include <utility>

#include "catalog/tables/places.h"

namespace varve::catalog {

// Finds the tables that are in a dropped one's places today. Follows each link once. For one thread at a time.
class Successors {
 public:
  using Found = std::map<TableId, ColumnLinks>;

  // As of the version `newest`. The snapshot must outlive it.
  Successors(Snapshot& snapshot, Version newest) : snapshot_(snapshot), newest_(newest) {}

  // Those that have a say in version `at` of the table. Some may be forgotten.
  Found Of(const Fate& table, Version at);

 private:
  using Taker = std::pair<TableId, Version>;

  bool IsTaken(const Place& place) const { return place.taker != 0 && place.taken <= newest_; }
  const Found& From(const Taker& first);

  Snapshot& snapshot_;
  const Version newest_;
  std::map<Taker, Found> known_;
};

}  // namespace varve::catalog

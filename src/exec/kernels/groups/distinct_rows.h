#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "exec/kernels/groups/group_key.h"

namespace varve::exec::kernels {

// Finds the rows that an aggregation's DISTINCT calls take. An argument is numbered once, however many calls have it,
// and calls with the same arguments share their rows.
class DistinctRows {
 public:
  explicit DistinctRows(Terms& terms);
  ~DistinctRows();

  // The filter passes the first row in which a group has the call's arguments, among those that pass the call's own.
  Term& FilterFor(const duckdb::BoundAggregateExpression& call);
  // The filters know a batch only after this. `groups` count up from 0 as they come.
  void Prepare(const Batch& batch, const simd::Groups& groups, size_t all_groups);

  void TradeSizes(SizeNotes& notes);
  size_t bytes() const;

 private:
  class Filter;

  Terms& terms_;
  std::vector<const duckdb::Expression*> arguments_;
  std::deque<GroupKey> keys_;     // For each of those.
  std::vector<Integers> values_;  // Likewise, of the current batch.
  std::vector<std::unique_ptr<Filter>> filters_;
  size_t expected_groups_ = 0;
  size_t groups_ = 0;
};

}  // namespace varve::exec::kernels

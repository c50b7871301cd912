#pragma once

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "sql/logical/plan_tree.h"

// Drops most rows of a scan that a join further up would drop, before they are shuffled or looked up.
namespace varve::sql {

// A semi join of a table scan with one column of keys that may let other rows pass too.
class LogicalKeyFilter : public duckdb::LogicalComparisonJoin {
 public:
  // `comparison` is = or IS NOT DISTINCT FROM.
  LogicalKeyFilter(OperatorPtr scan, ExpressionPtr column, duckdb::ExpressionType comparison, OperatorPtr keys);
  // On a worker, it takes the place of the plain semi join as which it arrived.
  explicit LogicalKeyFilter(duckdb::LogicalComparisonJoin& arrived);

  std::string GetName() const override { return "KEY_FILTER"; }
};

// On a worker: replaces the semi join as which a key filter arrived, after join filters were pushed down.
void ImplementKeyFilter(OperatorPtr& join);

}  // namespace varve::sql

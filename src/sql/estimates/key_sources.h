#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include <vector>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// A table's column that feeds a key unchanged. Dropping a row there only drops rows with that key.
struct KeySource {
  OperatorPtr* filtered;  // The scan, with the key filters that it already has.
  duckdb::LogicalGet* scan;
  duckdb::ColumnBinding column;
};

// Those of `key`, which is an expression over the rows of `op`.
std::vector<KeySource> FindKeySources(OperatorPtr& op, const duckdb::Expression& key);

}  // namespace varve::sql

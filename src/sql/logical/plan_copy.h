#pragma once

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// DuckDB's own Copy serialises the plan and binds each function again, which loses statistics and takes as long as
// optimising. This one only reads `plan`, so many threads may copy it at once.
// Null if the plan has an operator that dashboards do not use, or reads anything but Varve's tables.
OperatorPtr CopyPlan(const duckdb::LogicalOperator& plan);

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <vector>

namespace varve::sql {

// For FragmentPlan.repeating_columns: those that `aggregate` groups by, or whose distinct values it counts.
std::vector<uint32_t> FindRepeatingColumns(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate);

}  // namespace varve::sql

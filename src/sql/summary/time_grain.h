#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include <cstdint>
#include <optional>
#include <vector>

#include "catalog/ids.h"
#include "sql/logical/plan_tree.h"

// A timestamp's classes are the minutes, hours or days of UTC. Their length in seconds is the key's *grain*.
namespace varve::sql {

// As date_trunc names it.
const char* UnitOfGrain(uint32_t grain);

// An expression of one timestamp column that gives one result for a whole class, unless a cut divides that. A day in
// another zone than UTC is made of hours, and a cut divides an hour in which such a day begins.
struct TimeUse {
  duckdb::ColumnBinding column;
  uint32_t grain = 0;
  bool names_class = false;  // No two classes give the same result.
  // If it reads a local time: the change from an instant to that, of which only the zone counts.
  ExpressionPtr to_local;
  uint32_t local_grain = 0;  // Its result may change where one of these begins there. 0 for a comparison.
};
std::optional<TimeUse> AsTimeUse(duckdb::ClientContext& connection, const duckdb::Expression& expression);

// The *cuts* that an optimised plan's comparisons make in a column of the scan: each is the first microsecond of a new
// result. Empty if the plan reads the column in a way that is no TimeUse.
std::optional<std::vector<int64_t>> FindCuts(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan,
                                             duckdb::LogicalGet& scan, catalog::ColumnId column);

}  // namespace varve::sql

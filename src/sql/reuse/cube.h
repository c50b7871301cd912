#pragma once

#include <optional>
#include <span>

#include "sql/reuse/open_conditions.h"
#include "sql/run/execution.h"

// A cube is a partial aggregate that groups by the columns of the open conditions instead of applying those. The
// coordinator applies them to the groups, so each file's partial serves all constants.
namespace varve::sql {

// Whether the cube of `plan` is far smaller than its files. The plan has given up to `groups` groups.
bool CubePays(duckdb::ClientContext& connection, const SplitPlan& plan, const OpenConditions& conditions,
              uint64_t groups);

// Rewrites a plan for which that holds.
void MakeCube(SplitPlan& plan, OpenConditions& conditions);

// The aggregate that merges the stage's output.
duckdb::LogicalOperator& MergeOf(const SplitPlan& plan);

}  // namespace varve::sql

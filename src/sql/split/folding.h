#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <optional>

#include "sql/wire/fragment_plan.pb.h"

namespace varve::sql {

// For an aggregate whose rows are about to be shuffled. It puts a projection under it that leaves out the columns that
// it does not read. If each call only sums or ignores repeats, it also tells how those rows may be folded.
std::optional<pb::Folding> ProjectForShuffle(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate);

}  // namespace varve::sql

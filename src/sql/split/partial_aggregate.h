#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <vector>

#include "sql/split/fragment_plan.pb.h"

namespace varve::sql {

// Puts an operator under `aggregate` that shrinks any part of its input, and rewrites `aggregate` to give the same
// result from the outputs of all the parts. If the new operator is an aggregate, returns how each of its expressions
// must be exported. If nothing can be done in parts, it changes nothing.
std::vector<pb::AggregateExport> AddPartialAggregate(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate);

}  // namespace varve::sql

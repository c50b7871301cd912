#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include <optional>

#include "sql/split/fragment_plan.pb.h"

// count(DISTINCT x) for integers with known bounds. Grouping by x on the workers barely shrinks their input, and leaves
// the coordinator to hash every row again; sets of integers are small to send and cheap to unite.
namespace varve::sql {

// The values that `argument` can take over the rows of `input`, if it is a column of a table whose statistics allow
// fewer than 2^32 of them.
std::optional<pb::IntegerDomain> FindDomain(duckdb::ClientContext& context, const duckdb::Expression& argument,
                                            duckdb::LogicalOperator& input);

// Turns a count into the aggregate that returns the set of its argument's values as a BLOB.
void CollectDistinctValues(duckdb::BoundAggregateExpression& count, const pb::IntegerDomain& domain);
// Turns a count into the aggregate that unites such sets and returns the size.
void CountDistinctValues(duckdb::BoundAggregateExpression& count, const pb::IntegerDomain& domain);

}  // namespace varve::sql

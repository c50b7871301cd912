#pragma once

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include "sql/aggregates/stored_set.h"

// The aggregates that make and read the sets of summaries. See stored_set.h.
namespace varve::sql {

// distinct_set(x), distinct_set(set) and distinct_set(x, set) give the set of all that, or NULL if it is empty.
inline constexpr const char* kDistinctSet = "distinct_set";
// varve_count_members(DISTINCT x, set) gives that set's size. It is split and run like count(DISTINCT x), so that rows
// cost it no more. The members must lie within the statistics of x.
inline constexpr const char* kCountMembers = "varve_count_members";
// varve_changed_set(set, lost, gained) is no aggregate. It takes the second set's members out, and then adds the
// third's.
inline constexpr const char* kChangedSet = "varve_changed_set";

void RegisterSetFunctions(duckdb::ExtensionLoader& loader);

// Whether values of the type can be members.
bool CanHaveSets(const duckdb::LogicalType& type);

// Turns a call of distinct_set into the aggregate that unites its results.
void UniteSets(duckdb::BoundAggregateExpression& call);

// Calls `visit(row, set)` for each of the first `count` sets that is not NULL.
void ForEachSet(duckdb::Vector& sets, size_t count, absl::FunctionRef<void(size_t, const StoredSet&)> visit);

}  // namespace varve::sql

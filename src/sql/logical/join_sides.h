#pragma once

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <array>
#include <cstddef>

#include <functional>
#include "sql/logical/partitioning.h"

// How the inputs of a join may be cut into parts, filtered and swapped.
namespace varve::sql {

// Whether `op` joins two inputs, and joining each part of input `side` with all of the other input gives, together,
// its result. That fails where the other input's rows come out once, depending on whether any part matched them.
bool DistributesOver(duckdb::LogicalOperator& op, size_t side);

// Whether `op` is a join that gives the same result without the rows of input `side` that match nothing.
bool MayFilter(duckdb::LogicalOperator& op, size_t side);

// Whether it is a cast to a larger integer of at most 64 bits.
bool WidensInteger(const duckdb::Expression& key);

bool IsEquality(const duckdb::JoinCondition& condition);
// Whether it is true or false for NULL, too.
bool ComparesNulls(const duckdb::JoinCondition& condition);

// For each input, keys that are equal in any two rows that bear on each other. None if `op` is no such join.
std::array<Keys, 2> FindJoinKeys(duckdb::LogicalOperator& op);
// The exception to that: whether the result of a row without a match depends on all rows of the right input.
bool NeedsNullWitness(const duckdb::LogicalComparisonJoin& join);

// For a join with keys.
bool CanSwapSides(const duckdb::LogicalComparisonJoin& join);
// For those, and for a join that distributes over its right input. It changes the order of the output columns.
void SwapSides(duckdb::LogicalOperator& join);
// The positions of the child's columns that `op` shows. Null or empty if it shows all.
duckdb::vector<duckdb::idx_t>* ProjectionMap(duckdb::LogicalOperator& op, size_t child);
// Calls `change`, which may move the columns of that child by swapping sides, and mends the positions that `op` shows.
void KeepingProjection(duckdb::LogicalOperator& op, size_t child, const std::function<void()>& change);

}  // namespace varve::sql

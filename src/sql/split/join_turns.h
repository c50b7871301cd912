#pragma once

#include <vector>

#include "sql/logical/plan_tree.h"

// The optimiser puts the side with fewer rows on the right. Look-ups want the largest table leftmost, and in each side
// the table that has the keys.
namespace varve::sql {

using JoinTurns = std::vector<const duckdb::LogicalOperator*>;

// The joins under `join` whose sides must change places for its `side` to be looked up.
JoinTurns FindTurns(duckdb::LogicalOperator& join, size_t side);
// Doing it again undoes it. The columns of `root` may change their order.
void Turn(duckdb::LogicalOperator& root, const JoinTurns& turns);

}  // namespace varve::sql

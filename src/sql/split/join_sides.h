#pragma once

#include <cstddef>

#include "sql/split/plan_tree.h"

// Which side of a join may be cut into parts.
namespace varve::sql {

// Whether `op` joins two inputs, and joining each part of input `side` with all of the other input gives, together,
// its result. That fails where the other input's rows come out once, depending on whether any part matched them.
bool DistributesOver(duckdb::LogicalOperator& op, size_t side);

// Swaps the inputs of a join that distributes over its right input. That changes the order of its output columns.
void SwapSides(duckdb::LogicalOperator& join);

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <functional>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// The references to a subplan's columns in the operators above it.
using ColumnUses = std::vector<duckdb::BoundColumnRefExpression*>;

// Gives a side of the join whose rows, alone, are the join's from now on. It is told the uses of each side's columns,
// and must first have pointed those of the other side at this one.
using JoinJudge =
    std::function<std::optional<size_t>(duckdb::LogicalComparisonJoin&, const std::array<ColumnUses, 2>&)>;

// Takes out the joins that `judge` can do without, and the columns of projections and scans that nothing uses. The plan
// may be bound or optimised.
void DropUnusedParts(OperatorPtr& plan, const JoinJudge& judge);

}  // namespace varve::sql

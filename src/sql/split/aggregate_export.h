#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include "sql/split/fragment_plan.pb.h"
#include "sql/split/plan_tree.h"

// The two halves of an aggregate that is computed in parts. Neither can be serialised.
namespace varve::sql {

// Makes `partial` return what `how` says in place of its result.
void ExportAggregate(duckdb::BoundAggregateExpression& partial, const pb::AggregateExport& how);

// The aggregate that computes the result of `partial`, which is not exported yet, from its exports in `column`.
ExpressionPtr MergeExports(const duckdb::BoundAggregateExpression& partial, const pb::AggregateExport& how,
                           duckdb::ColumnBinding column);

}  // namespace varve::sql

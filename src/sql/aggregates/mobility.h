#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include "sql/logical/plan_tree.h"

// Which expressions and subplans may leave the coordinator.
namespace varve::sql {

// Ordered: each level allows what those before it do.
enum class Mobility {
  kCoordinatorOnly,
  kOncePerRow,  // A worker can evaluate it, but another attempt may give another value, as with random().
  kRepeatable,  // Every worker gets the same value.
};

Mobility MobilityOf(duckdb::ClientContext& context, const duckdb::Expression& expression);
// Of the operator's own expressions.
Mobility MobilityOf(duckdb::ClientContext& context, duckdb::LogicalOperator& op);

// Whether its state is plain bytes, which mean the same in another process.
bool HasPlainState(const duckdb::BoundAggregateExpression& aggregate);

// Whether the operator gives the same set of rows in whatever order it reads its input, if its expressions do.
bool IsRepeatableStep(duckdb::LogicalOperator& op);

// Whether the subplan stands alone, and gives the same set of rows on every worker in whatever order it reads its
// input.
bool IsRepeatable(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

// Whether two attempts at a part of a fragment can stand in for each other, also if they are mixed. The first half of
// an aggregate always can. It takes the fragment's inputs as given.
bool AttemptsAgree(duckdb::LogicalOperator& fragment);

}  // namespace varve::sql

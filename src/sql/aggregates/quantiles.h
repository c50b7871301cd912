#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

// Exact quantiles of numbers in two halves. The first sends each group's values as one packed list, and the second
// selects among those of all lists.
namespace varve::sql {

bool IsQuantileOfNumbers(const duckdb::BoundAggregateExpression& call);

// What else the first half can give for a group that has all its values.
struct QuantileFinalizers {
  duckdb::aggregate_finalize_t result = nullptr;
  duckdb::aggregate_finalize_t deciding_values = nullptr;  // A list with only those that the result depends on.
};

// Turns such a call into the aggregate that returns its values as a BLOB.
QuantileFinalizers CollectValues(duckdb::BoundAggregateExpression& call);
// Turns such a call into the aggregate that computes its result from those.
void SelectAmongValues(duckdb::BoundAggregateExpression& call);

}  // namespace varve::sql

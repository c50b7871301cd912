#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

// arg_min and arg_max of a text, by a number or a time, in two halves. The first sends the text behind its rank.
namespace varve::sql {

bool ChoosesText(const duckdb::BoundAggregateExpression& call);

// Turns such a call, or a merge, into the aggregate that returns those as a BLOB. Gives what makes its result from the
// same states.
duckdb::aggregate_finalize_t KeepRankWithText(duckdb::BoundAggregateExpression& call);
// Turns such a call into the aggregate that chooses among those.
void ChooseAmongRankedTexts(duckdb::BoundAggregateExpression& call);

}  // namespace varve::sql

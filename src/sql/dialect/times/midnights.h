#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include "sql/dialect/binding.h"

// date_trunc of a date gives an instant in PostgreSQL's dialect. The cast that makes it one would keep a filter from
// pruning files, so it is left out wherever the answer stays the same.
namespace varve::sql::dialect {

// Null unless it is such a cast. Otherwise its operand, which is a midnight without a zone.
Bound* LocalMidnightOf(duckdb::Expression& instant);

// For a bound plan, before the optimiser.
void CompareMidnightsLocally(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan);

}  // namespace varve::sql::dialect

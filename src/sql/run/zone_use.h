#pragma once

#include <duckdb/planner/logical_operator.hpp>

// These tell whether a value is computed by the session's time zone. To pass an instant on, or to compare it with
// another, needs none. They are for what has been bound and not yet optimised, and an unknown call of an instant
// counts.
namespace varve::sql {

bool ConvertsByZone(const duckdb::Expression& expression);
// A subquery's column that nothing reads does not count.
bool ConvertsByZone(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

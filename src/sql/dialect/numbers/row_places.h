#pragma once

#include <duckdb/planner/binder.hpp>

namespace varve::sql::dialect {

// In PostgreSQL each numeric has its own places. They show in its text, and a quotient, average, variance, root, power
// or logarithm keeps at least as many. Here a type has one scale for all rows. So wherever one of those has an operand
// whose places vary, this makes the bound plan compute them beside the value. Throws 0A000 if they cannot be followed.
void FollowRowPlaces(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

}  // namespace varve::sql::dialect

#pragma once

#include <duckdb/planner/binder.hpp>

namespace varve::sql::dialect {

// In PostgreSQL each numeric has its own places. They show in its text, and a quotient, average, variance, root, power
// or logarithm keeps at least as many. Here a type has one scale for all rows. So wherever one of those has an operand
// whose places vary, this makes the bound plan compute them beside the value. Throws 0A000 if they cannot be followed.
void FollowRowPlaces(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

// For a plan whose rows are stored, since a stored document's numbers become text as they are. Where places cannot be
// followed, the document has those of the number's type, as in a result.
void ShowPlacesInDocuments(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

// What a table is to keep beside `number`, which the plan's result gives. See catalog/stored_places.h. Operators may
// gain columns at their ends.
duckdb::unique_ptr<duckdb::Expression> PlacesToStore(duckdb::Binder& binder,
                                                     duckdb::unique_ptr<duckdb::LogicalOperator>& plan,
                                                     const duckdb::Expression& number);

// A list with those of each of its numbers. Null if they cannot be followed.
duckdb::unique_ptr<duckdb::Expression> PlacesOfConstantArray(duckdb::ClientContext& connection,
                                                             const duckdb::Expression& array);

}  // namespace varve::sql::dialect

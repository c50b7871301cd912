#pragma once

#include <duckdb/common/types.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <vector>

// Which columns are of time(p), timestamp(p) or timestamptz(p). See embedded/time_places.h.
namespace varve::sql::dialect {

// In PostgreSQL's dialect, the parser gives such a column a type that DuckDB does not know. Both take any type.
int DeclaredTimePlaces(const duckdb::LogicalType& declared);
duckdb::LogicalType WithoutTimePlaces(const duckdb::LogicalType& declared);

// For each column of a table that is made from the query.
std::vector<int> FindTimePlaces(duckdb::LogicalOperator& query);

}  // namespace varve::sql::dialect

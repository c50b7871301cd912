#pragma once

#include <duckdb/common/types.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <vector>

// Which columns are of time(p), timestamp(p) or timestamptz(p). See embedded/time_places.h.
namespace varve::sql::dialect {

// In PostgreSQL's dialect, the parser gives such a column a type that DuckDB does not know. Both take any type.
int DeclaredTimePlaces(const duckdb::LogicalType& declared);
duckdb::LogicalType WithoutTimePlaces(const duckdb::LogicalType& declared);

// nullif() binds to a CASE, which would lift its operand's precision. Its ELSE has this alias.
inline constexpr const char* kTimeOfNullif = "time of nullif";

// The column comes from a key of USING that has a precision, which the other side's key lacks. PostgreSQL keeps that
// precision if the query names the key's table, and lifts it otherwise, but a plan does not tell which it did.
inline constexpr int kDoubtfulTimePlaces = -1;

// Gives the places, or kDoubtfulTimePlaces, for each column of a table that is made from the query.
std::vector<int> FindTimePlaces(duckdb::LogicalOperator& query);

}  // namespace varve::sql::dialect

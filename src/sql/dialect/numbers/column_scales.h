#pragma once

#include <duckdb/function/scalar_function.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include "sql/dialect/binding.h"

// In PostgreSQL, a column whose scale nobody declared takes any number. Ours need a scale, so such a column is:
//
// - embedded::NumericType(), if nothing tells what it will hold;
// - DECIMAL(37, s), if it was computed from columns and so has s places. Kernels read that as fast as its sources. The
//   odd width marks the scale as inferred, and a cast to it fails where it would round.
namespace varve::sql::dialect {

// Replaces every numeric without a precision in a column's declared type.
duckdb::LogicalType WithNumericType(const duckdb::LogicalType& declared);

// Changes the `types` of a bound query's columns to those of a table that is made from it. No column, and no array's
// element, keeps a scale or precision that PostgreSQL's would lack and that could round a later value in silence.
void ChooseColumnScales(duckdb::LogicalOperator& query, duckdb::vector<duckdb::LogicalType>& types);

// Any quotient below 1e12 gets this many anyway, whatever its operands have.
constexpr int kHarmlessPlaces = 8;

bool HasInferredScale(const duckdb::LogicalType& decimal);
// Of a table that is made from the query. See catalog/stored_places.h. An export keeps none for arrays.
std::vector<size_t> ColumnsToKeepPlaces(duckdb::LogicalOperator& query, bool with_arrays);

// Makes `value` fail where it has more than so many places.
void RefuseRounding(duckdb::ClientContext& connection, Bound& value, int places);
// What that calls.
constexpr const char* kUnrounded = "unrounded";
duckdb::ScalarFunction UnroundedFunction();

}  // namespace varve::sql::dialect

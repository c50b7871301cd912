#pragma once

#include <duckdb/planner/binder.hpp>

// A product, power or variance is rounded to 20 places, and so may become zero. That is harmless in a sum or under
// round, and weights that decay rely on it. But it would turn a comparison with zero, so there it is an error.
namespace varve::sql::dialect {

// (number, whether the exact result is other than zero) gives the number, unless it has been rounded to zero.
constexpr const char* kUnlessUnderflow = "unless_underflow";
duckdb::ScalarFunction UnlessUnderflowFunction();

// Puts that around each such number that the bound plan compares with zero.
void GuardZeroTests(duckdb::Binder& binder, duckdb::LogicalOperator& plan);

}  // namespace varve::sql::dialect

#pragma once

#include <duckdb/planner/binder.hpp>

// A product, square, cube or variance is rounded to 20 places, and so may become zero. That is harmless in a sum or
// under round. But it would turn a comparison with zero, so there it is an error. For other powers, see
// faint_numbers.h.
namespace varve::sql::dialect {

// (number, whether the exact result is other than zero) gives the number, unless it has been rounded to zero.
constexpr const char* kUnlessUnderflow = "unless_underflow";
duckdb::ScalarFunction UnlessUnderflowFunction();

// Puts that around each such number that the bound plan compares with zero.
void GuardZeroTests(duckdb::Binder& binder, duckdb::LogicalOperator& plan);

}  // namespace varve::sql::dialect

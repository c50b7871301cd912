#pragma once

#include <duckdb/function/scalar_function.hpp>

namespace varve::embedded {

// (value, is_allowed, message) gives the value, or throws 42501 unless the row is allowed. Unlike a filter, no
// optimiser moves it to rows that are never written.
inline constexpr const char* kRowCheckFunction = "varve_check_row";
duckdb::ScalarFunction RowCheckFunction();
// The same, but it throws 23514.
inline constexpr const char* kConstraintCheckFunction = "varve_check_constraint";
duckdb::ScalarFunction ConstraintCheckFunction();

// It gives its argument. It is marked as volatile, so that no step of planning takes the one for the other.
inline constexpr const char* kFenceFunction = "varve_fence";
duckdb::ScalarFunction FenceFunction();

}  // namespace varve::embedded

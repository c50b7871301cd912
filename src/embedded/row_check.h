#pragma once

#include <duckdb/function/scalar_function.hpp>

namespace varve::embedded {

// (value, is_allowed, message) gives the value, or throws 42501 unless the row is allowed. Unlike a filter, no
// optimiser moves it to rows that are never written.
inline constexpr const char* kRowCheckFunction = "varve_check_row";
duckdb::ScalarFunction RowCheckFunction();

}  // namespace varve::embedded

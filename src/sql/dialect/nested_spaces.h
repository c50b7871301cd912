#pragma once

#include <duckdb/function/scalar_function.hpp>

namespace varve::sql::dialect {

// What becomes of a text's trailing spaces. Under kRefused, a text that has any gets 0A000.
enum class Spaces : char { kKept = '-', kDropped = 'd', kRefused = 'r' };

// pg_nested_spaces(array or row, letters) has a letter of Spaces for each part of the type that is no array or row.
constexpr const char* kNestedSpaces = "pg_nested_spaces";
duckdb::ScalarFunction NestedSpacesFunction();

}  // namespace varve::sql::dialect

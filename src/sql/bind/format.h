#pragma once

#include <duckdb/function/scalar_function.hpp>

namespace varve::sql::pg {

// pg_format: PostgreSQL's format, with %s, %I and %L, positions and widths.
duckdb::ScalarFunction FormatFunction();

}  // namespace varve::sql::pg

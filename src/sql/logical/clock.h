#pragma once

#include <duckdb/planner/expression.hpp>

#include <string_view>

// What reads the clock although DuckDB calls it consistent, and so lets workers run it.
namespace varve::sql {

bool IsClockFunction(std::string_view name);
// Whether a part of it gives a time a zone's offset, which is today's.
bool TakesTodaysOffset(const duckdb::Expression& expression);
// Whether a part of it does either.
bool ReadsClock(const duckdb::Expression& expression);

}  // namespace varve::sql

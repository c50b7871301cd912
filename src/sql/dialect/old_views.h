#pragma once

#include <duckdb/function/scalar_function.hpp>
#include <duckdb/parser/statement/select_statement.hpp>

#include <vector>

// The views that earlier releases stored keep the reading that they had.
namespace varve::sql {

// Rewrites such a view where today's dialect would give other rows.
void KeepOldReading(duckdb::SelectStatement& view, bool is_of_first_release);

// Up to release 0.4.0, time - NULL was a time in PostgreSQL's dialect too, so ts > now() - NULL could be stored.
// The view must have been through the dialect's rules.
void KeepOldNullsBesideTimes(duckdb::SelectStatement& view);

// What a rewritten view calls. Binding replaces the calls.
std::vector<duckdb::ScalarFunction> FunctionsOfOldViews();

}  // namespace varve::sql

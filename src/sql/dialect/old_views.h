#pragma once

#include <duckdb/function/scalar_function.hpp>
#include <duckdb/parser/statement/select_statement.hpp>

#include <vector>

// The views that earlier releases stored keep the reading that they had.
namespace varve::sql {

// Rewrites such a view where today's dialect would give other rows.
void KeepOldReading(duckdb::SelectStatement& view, bool is_of_first_release);

// What a rewritten view calls. Binding replaces the calls.
std::vector<duckdb::ScalarFunction> FunctionsOfOldViews();

}  // namespace varve::sql

#pragma once

#include <duckdb.hpp>

namespace varve::embedded {

// Copies the first `count` rows of `from` to the flat vector `to`, from its row `at` on. No row from there on may be
// NULL yet. Unlike DuckDB's own copy, it makes no call for each string or NULL flag.
void AppendRows(duckdb::Vector& from, size_t count, duckdb::Vector& to, size_t at);

}  // namespace varve::embedded

#pragma once

#include <duckdb.hpp>

#include <optional>
#include <string>

namespace varve::load {

// Rewrites texts that DuckDB's cast to `type` would refuse or misread into its own spelling: PostgreSQL's {1,2}, \x00ff
// and 0044-03-15 BC, JSON for structs, 2 Jan 2026, and dates in `date_format` if that is not empty. `result` is a
// VARCHAR vector. Returns false if one of them is malformed.
bool Respell(duckdb::ClientContext& context, duckdb::Vector& texts, duckdb::idx_t count,
             const duckdb::LogicalType& type, const std::string& date_format, duckdb::Vector& result);

}  // namespace varve::load

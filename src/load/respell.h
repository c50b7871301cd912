#pragma once

#include <duckdb.hpp>

#include <optional>
#include <string>

#include "load/value_form.h"

namespace varve::load {

// Rewrites texts that DuckDB's cast to `type` would refuse or misread into its own spelling: PostgreSQL's {1,2}, \x00ff
// and 0044-03-15 BC, JSON for structs, 2 Jan 2026, and dates and numbers as `form` says. `result` is a
// VARCHAR vector. Returns false if one of them is malformed.
bool Respell(duckdb::ClientContext& context, duckdb::Vector& texts, duckdb::idx_t count,
             const duckdb::LogicalType& type, const ValueForm& form, duckdb::Vector& result);

}  // namespace varve::load

#pragma once

#include <duckdb.hpp>

#include <optional>
#include <string>

#include "load/values/value_form.h"

namespace varve::load {

// Rewrites a scalar's text that DuckDB's cast to `type` would refuse or misread into its own spelling: PostgreSQL's
// \x00ff and 0044-03-15 BC, or 2 Jan 2026. Empty if it can stay as it is. Throws 22P02.
std::optional<std::string> RespellOne(std::string_view text, const duckdb::LogicalType& type);

// The same for a vector, with dates and numbers as `form` says. `result` is a VARCHAR vector. Returns false if one of
// them is malformed.
bool Respell(duckdb::Vector& texts, duckdb::idx_t count, const duckdb::LogicalType& type, const ValueForm& form,
             duckdb::Vector& result);

}  // namespace varve::load

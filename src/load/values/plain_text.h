#pragma once

#include <duckdb.hpp>

namespace varve::load {

// A short cut for the spellings that programs write: -12, 12.50, 2026-01-31 and 2026-01-31 14:00:00.25. If every text
// is one of those and fits `to` exactly, fills it and returns true. `texts` is flat.
bool CastPlainTexts(duckdb::Vector& texts, duckdb::Vector& to, duckdb::idx_t count);

}  // namespace varve::load

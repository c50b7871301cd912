#pragma once

#include <duckdb/common/types.hpp>

#include <optional>
#include <string>
#include <string_view>

namespace varve::load {

// The same JSON with a string, of just what was written, in each place where `type` has a scalar. DuckDB would take a
// number there through a double. Empty if `json` is not JSON.
std::optional<std::string> WithQuotedLeaves(std::string_view json, const duckdb::LogicalType& type);

}  // namespace varve::load

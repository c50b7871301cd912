#pragma once

#include <duckdb/common/types.hpp>

#include <span>
#include <string>
#include <string_view>

namespace varve::sql::dialect {

// For a result that goes to a client: names that `text` gives end after 63 bytes, and a ROW(...) becomes text, as do
// arrays of them.
void FitResult(std::string_view text, std::span<std::string> names, std::span<duckdb::LogicalType> types);

}  // namespace varve::sql::dialect

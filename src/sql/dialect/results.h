#pragma once

#include <duckdb/common/types.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <span>
#include <string>
#include <string_view>

namespace varve::sql::dialect {

// The types of the plan's columns, with that of ROW(...) for each whole row of a table. To DuckDB that is a struct like
// any other.
duckdb::vector<duckdb::LogicalType> WithRowsAsRecords(duckdb::LogicalOperator& plan,
                                                      duckdb::vector<duckdb::LogicalType> types);

// For a result that goes to a client: names that `text` gives end after 63 bytes, and a ROW(...) becomes text, as do
// arrays of them. Arrays of arrays become arrays of several dimensions.
void FitResult(std::string_view text, std::span<std::string> names, std::span<duckdb::LogicalType> types);

}  // namespace varve::sql::dialect

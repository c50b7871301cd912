#pragma once

#include <duckdb.hpp>
#include <duckdb/planner/table_filter.hpp>

#include <optional>
#include <utility>

namespace varve::scan {

// What is known of one column in one row group.
struct ColumnBounds {
  bool may_have_null = true;
  bool may_have_value = true;
  // Encloses the values that are not NULL, perhaps loosely.
  std::optional<std::pair<duckdb::Value, duckdb::Value>> range;
};

// Whether no row can pass. Optional filters count, and dynamic ones as they stand now.
bool Excludes(const duckdb::TableFilter& filter, const ColumnBounds& bounds);

// Whether a part of `filter` that is not optional must still be checked row by row.
bool HasResidual(const duckdb::TableFilter& filter, const ColumnBounds& bounds);

// The part of `filter` that is not optional, in a form that DuckDB's column readers evaluate; null if there is none.
duckdb::unique_ptr<duckdb::TableFilter> RequiredPart(const duckdb::TableFilter& filter,
                                                     const duckdb::LogicalType& type);

}  // namespace varve::scan

#pragma once

#include <duckdb/common/table_column.hpp>

#include <optional>

#include "catalog/ids.h"
#include "sql/table_scan.pb.h"

// The columns that every table has without listing them: _loaded_version, and the two that say where a row is.
namespace varve::sql {

// No file stores these, so their IDs are past Parquet's field IDs.
inline constexpr catalog::ColumnId kFileColumn = 0xFFFF'FF00;
inline constexpr catalog::ColumnId kRowColumn = 0xFFFF'FF01;     // From 0 in each file.
inline constexpr catalog::ColumnId kChangeColumn = 0xFFFF'FF02;  // DataFile.change, in table_changes only.

// True in every row of a summary.
inline constexpr catalog::ColumnId kIsCellColumn = catalog::kFirstMeasureColumn;
// No file stores this measure. It marks a column whose values a summary has counted, and so lacks.
inline constexpr catalog::ColumnId kUncountedValues = kIsCellColumn + 1;

catalog::pb::Column HiddenColumn(catalog::ColumnId id);
// The index under which DuckDB's plans know it.
duckdb::column_t HiddenIndex(catalog::ColumnId id);
duckdb::virtual_column_map_t HiddenColumns();

// The column, listed or hidden, that a plan means by `index`. Empty for the stand-in that count(*) asks for.
std::optional<catalog::pb::Column> ColumnAt(const pb::TableScan& scan, duckdb::column_t index);

}  // namespace varve::sql

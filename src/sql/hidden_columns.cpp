#include "sql/hidden_columns.h"

#include <fmt/format.h>

namespace varve::sql {

catalog::pb::Column HiddenColumn(catalog::ColumnId id) {
  catalog::pb::Column column;
  column.set_id(id);
  column.set_name(id == catalog::kLoadedVersionColumn ? catalog::kLoadedVersionName : fmt::format("#{:x}", id));
  column.set_type("BIGINT");
  return column;
}

duckdb::column_t HiddenIndex(catalog::ColumnId id) { return duckdb::VIRTUAL_COLUMN_START + id; }

duckdb::virtual_column_map_t HiddenColumns() {
  duckdb::virtual_column_map_t columns;
  for (const catalog::ColumnId id : {catalog::kLoadedVersionColumn, kFileColumn, kRowColumn}) {
    columns.emplace(HiddenIndex(id), duckdb::TableColumn(HiddenColumn(id).name(), duckdb::LogicalType::BIGINT));
  }
  return columns;
}

std::optional<catalog::pb::Column> ColumnAt(const pb::TableScan& scan, duckdb::column_t index) {
  if (index == duckdb::COLUMN_IDENTIFIER_EMPTY) return std::nullopt;
  if (duckdb::IsVirtualColumn(index)) return HiddenColumn(index - duckdb::VIRTUAL_COLUMN_START);
  return scan.columns(static_cast<int>(index));
}

}  // namespace varve::sql

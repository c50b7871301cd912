#include "sql/scan_columns.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>

#include <algorithm>

#include "embedded/column_type.h"
#include "sql/table_scan.h"

namespace varve::sql {

duckdb::unique_ptr<duckdb::Expression> ReadColumn(duckdb::LogicalGet& scan, duckdb::idx_t position) {
  auto& ids = scan.GetMutableColumnIds();
  const size_t index = std::ranges::find(ids, position, &duckdb::ColumnIndex::GetPrimaryIndex) - ids.begin();
  ids.resize(std::max(ids.size(), index + 1));
  ids[index] = duckdb::ColumnIndex(position);  // The query may have needed only some fields of a struct.
  return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(scan.GetColumnType(ids[index]),
                                                             duckdb::ColumnBinding(scan.table_index, index));
}

duckdb::idx_t PositionInScan(duckdb::LogicalGet& scan, const catalog::pb::Column& column) {
  pb::TableScan& read = scan.bind_data->Cast<TableScanData>().scan;
  const auto is_same = [&](const auto& own) { return own.id() == column.id() && own.measure() == 0; };
  const auto position = std::ranges::find_if(read.columns(), is_same) - read.columns().begin();
  if (position == read.columns_size()) {
    scan.names.push_back(column.name());
    scan.returned_types.push_back(embedded::ParseType(column.type()));
    *read.add_columns() = column;
  }
  return position;
}

}  // namespace varve::sql

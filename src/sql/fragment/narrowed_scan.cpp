#include "sql/fragment/narrowed_scan.h"

#include <algorithm>

namespace varve::sql {

NarrowedScan::NarrowedScan(duckdb::LogicalGet& get) : get_(get) {
  for (const duckdb::ColumnIndex& id : get.GetColumnIds())
    ids_.emplace_back(Keep(id.GetPrimaryIndex()), id.GetChildIndexes());
  for (auto& [column, filter] : get.table_filters.filters)
    places_of_filters_.emplace_back(&filter, &filters_.filters[Keep(column)]);
  Swap();
}

duckdb::idx_t NarrowedScan::Keep(duckdb::idx_t column) {
  if (duckdb::IsVirtualColumn(column)) return column;
  const size_t index = std::ranges::find(kept_, column) - kept_.begin();
  if (index < kept_.size()) return index;
  kept_.push_back(column);
  types_.push_back(get_.returned_types[column]);
  names_.push_back(get_.names[column]);
  *columns_.Add() = AsTableScan(get_)->scan.columns().at(static_cast<int>(column));
  return index;
}

void NarrowedScan::Swap() {
  get_.returned_types.swap(types_);
  get_.names.swap(names_);
  AsTableScan(get_)->scan.mutable_columns()->Swap(&columns_);
  get_.GetMutableColumnIds().swap(ids_);
  get_.table_filters.filters.swap(filters_.filters);
  for (const auto [one, other] : places_of_filters_) std::swap(*one, *other);
}

}  // namespace varve::sql

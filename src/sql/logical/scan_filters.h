#pragma once

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

namespace varve::sql {

// Those who read a scan's filters expect no AND within an AND.
inline void AddFilter(duckdb::LogicalGet& scan, duckdb::idx_t column, duckdb::unique_ptr<duckdb::TableFilter> filter) {
  if (filter->filter_type != duckdb::TableFilterType::CONJUNCTION_AND) {
    return scan.table_filters.PushFilter(duckdb::ColumnIndex(column), std::move(filter));
  }
  for (auto& part : filter->Cast<duckdb::ConjunctionAndFilter>().child_filters)
    AddFilter(scan, column, std::move(part));
}

}  // namespace varve::sql

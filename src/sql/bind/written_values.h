#pragma once

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <optional>

namespace varve::sql {

// Where an INSERT, UPDATE or MERGE puts the values that its input gives.
struct WrittenValues {
  const duckdb::TableCatalogEntry* table = nullptr;
  duckdb::column_binding_map_t<size_t> columns = {};  // The place in the table, for each value that is stored.
};

// Empty for any other operator.
std::optional<WrittenValues> WrittenValuesOf(duckdb::LogicalOperator& op);

}  // namespace varve::sql

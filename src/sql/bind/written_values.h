#pragma once

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <optional>
#include <vector>

#include "catalog/write.pb.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Where an INSERT, UPDATE or MERGE puts the values that its input gives.
struct WrittenValues {
  const duckdb::TableCatalogEntry* table = nullptr;
  duckdb::column_binding_map_t<size_t> columns = {};  // The place in the table, for each value that is stored.
};

// Empty for any other operator.
std::optional<WrittenValues> WrittenValuesOf(duckdb::LogicalOperator& op);

std::vector<catalog::pb::Column> StoredColumnsOf(duckdb::ClientContext& connection,
                                                 const duckdb::TableCatalogEntry& table);

// Applies what DuckDB's type of that column lacks: a text's length, or a time's places.
ExpressionPtr Fitted(duckdb::ClientContext& connection, ExpressionPtr value, const catalog::pb::Column& column);

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "sql/logical/plan_tree.h"

// Which sides of joins the coordinator knows by itself, since it holds their tables' columns. See sql/keys.
namespace varve::sql {

// Filtering so many rows takes the coordinator about a millisecond.
inline constexpr uint64_t kMostSmallRows = 1 << 18;
inline constexpr uint64_t kMostSmallFiles = 256;

inline bool IsSmall(const catalog::Table& table) {
  return table.row_count() <= kMostSmallRows && table.file_count() <= kMostSmallFiles;
}

// Whether the connection's statement may.
bool HoldsSmallTables(duckdb::ClientContext& connection);

// Null unless `key` is a column, perhaps widened to a larger integer.
const duckdb::BoundColumnRefExpression* AsKeyColumn(const duckdb::Expression& key);

// The column of a table that has every value of a key, NULL aside.
struct KeyOrigin {
  duckdb::LogicalGet* scan = nullptr;
  duckdb::idx_t column = 0;                         // Its position among the table's.
  const duckdb::LogicalOperator* filter = nullptr;  // Right above the scan, if any.
  bool is_joined = false;                           // Rows may have been repeated or dropped on the way up.
  bool is_filtered_later = false;

  const std::shared_ptr<const catalog::Table>& table() const { return AsTableScan(*scan)->table; }
};

// For a key over the rows of `op`.
std::optional<KeyOrigin> OriginOf(duckdb::LogicalOperator& op, const duckdb::Expression& key);

// Whether the key's values can be a key set on the scan of a larger table.
bool GivesKeySet(const KeyOrigin& origin, duckdb::LogicalGet& scan);

}  // namespace varve::sql

#include "sql/estimates/key_sources.h"

#include <duckdb/planner/operator/list.hpp>

#include <algorithm>

#include "sql/estimates/key_filter.h"
#include "sql/logical/join_sides.h"

namespace varve::sql {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::ColumnBinding;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

void Follow(OperatorPtr& op, const duckdb::Expression& key, std::vector<KeySource>& sources) {
  if (key.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return;
  const ColumnBinding column = key.Cast<BoundColumnRefExpression>().binding;
  if (!std::ranges::contains(op->GetColumnBindings(), column)) return;
  LogicalOperator* scan = op.get();
  while (dynamic_cast<LogicalKeyFilter*>(scan)) scan = scan->children[0].get();
  if (const TableScanData* data = AsTableScan(*scan)) {
    // What keys could skip there would tell which keys the hidden rows have.
    if (!data->scan.has_hidden_rows()) sources.push_back({&op, &scan->Cast<duckdb::LogicalGet>(), column});
    return;
  }

  switch (op->type) {
    using enum LogicalOperatorType;
    case LOGICAL_PROJECTION:
      return Follow(op->children[0], *op->expressions[column.column_index], sources);
    case LOGICAL_FILTER:
    case LOGICAL_ORDER_BY:
    case LOGICAL_UNNEST:
      return Follow(op->children[0], key, sources);
    case LOGICAL_AGGREGATE_AND_GROUP_BY: {
      const auto& aggregate = op->Cast<duckdb::LogicalAggregate>();
      if (column.table_index != aggregate.group_index || aggregate.grouping_sets.size() > 1) return;
      return Follow(op->children[0], *aggregate.groups[column.column_index], sources);
    }
    case LOGICAL_UNION:
      for (OperatorPtr& child : op->children) Follow(child, *ColumnsOf(*child)[column.column_index], sources);
      return;
    default:
      for (size_t side = 0; side < op->children.size(); ++side) {
        if (DistributesOver(*op, side)) Follow(op->children[side], key, sources);
      }
  }
}

}  // namespace

std::vector<KeySource> FindKeySources(OperatorPtr& op, const duckdb::Expression& key) {
  std::vector<KeySource> sources;
  Follow(op, key, sources);
  return sources;
}

}  // namespace varve::sql

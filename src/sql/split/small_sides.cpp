#include "sql/split/small_sides.h"

#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "embedded/key_set_filter.h"
#include "sql/logical/join_sides.h"
#include "sql/logical/statement_state.h"
#include "sql/split/splitter.h"

namespace varve::sql {

bool HoldsSmallTables(duckdb::ClientContext& connection) {
  const StatementState* state = StatementState::Find(connection);
  if (state == nullptr) return false;
  const StatementContext& context = state->context;
  const SplitOptions options = WithSettings({}, context.settings);
  return context.small_tables && context.exchange && context.cancel && !context.change && options.pruning &&
         options.repeated_bytes > 0;
}

const duckdb::BoundColumnRefExpression* AsKeyColumn(const duckdb::Expression& key) {
  if (WidensInteger(key)) return AsKeyColumn(*key.Cast<duckdb::BoundCastExpression>().child);
  if (key.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return nullptr;
  return &key.Cast<duckdb::BoundColumnRefExpression>();
}

std::optional<KeyOrigin> OriginOf(duckdb::LogicalOperator& op, const duckdb::Expression& key) {
  const duckdb::BoundColumnRefExpression* column = AsKeyColumn(key);
  if (column == nullptr) return std::nullopt;
  const auto [table_index, position] = column->binding;
  std::optional<KeyOrigin> origin;
  switch (op.type) {
    using enum duckdb::LogicalOperatorType;
    case LOGICAL_GET: {
      auto& scan = op.Cast<duckdb::LogicalGet>();
      if (scan.table_index != table_index || !AsTableScan(scan) || !AsTableScan(scan)->table) break;
      const duckdb::ColumnIndex& index = scan.GetColumnIds()[position];
      if (!index.IsVirtualColumn()) origin = {&scan, index.GetPrimaryIndex()};
      break;
    }
    case LOGICAL_PROJECTION:
      if (op.GetTableIndex()[0] == table_index) origin = OriginOf(*op.children[0], *op.expressions[position]);
      break;
    case LOGICAL_FILTER:
      origin = OriginOf(*op.children[0], key);
      if (origin && origin->scan == op.children[0].get()) origin->filter = &op;
      if (origin && origin->filter != &op) origin->is_filtered_later = true;
      break;
    case LOGICAL_COMPARISON_JOIN:
    case LOGICAL_CROSS_PRODUCT:
      origin = OriginOf(*op.children[0], key).or_else([&] { return OriginOf(*op.children[1], key); });
      if (origin) origin->is_joined = true;
      break;
    default:
      break;
  }
  return origin;
}

bool GivesKeySet(const KeyOrigin& origin, duckdb::LogicalGet& scan) {
  const auto& larger = AsTableScan(scan)->table;
  return larger && IsSmall(*origin.table()) && origin.table()->row_count() < larger->row_count() &&
         embedded::SuitsKeySet(origin.scan->returned_types[origin.column]);
}

}  // namespace varve::sql

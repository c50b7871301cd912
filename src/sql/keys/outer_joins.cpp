#include "sql/keys/outer_joins.h"

#include "base/metrics.h"
#include "sql/kernels/pipeline.h"
#include "sql/keys/unused_parts.h"
#include "sql/logical/join_sides.h"
#include "sql/logical/statement_short_cuts.h"
#include "sql/savings.h"
#include "sql/split/look_ups.h"
#include "sql/split/small_sides.h"

namespace varve::sql {
namespace {

using duckdb::JoinType;
using duckdb::LogicalComparisonJoin;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

LogicalComparisonJoin* AsJoin(LogicalOperator& op) {
  return op.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN ? &op.Cast<LogicalComparisonJoin>() : nullptr;
}

// If it holds, a row has at most one partner on the right. Further conditions can only take that away.
std::optional<UniqueKey> KeyOfRightSide(LogicalComparisonJoin& join) {
  std::optional<UniqueKey> key;
  for (const duckdb::JoinCondition& condition : join.conditions) {
    if (condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL) continue;
    const std::optional<KeyOrigin> origin = OriginOf(*join.children[1], *condition.right);
    if (!origin || origin->is_joined || !kernels::EqualsByBytes(condition.right->return_type)) continue;
    // The proof reads all keys, which a join of a few rows might not have done.
    if (!IsSmall(*origin->table()) && origin->table()->row_count() > RowsOfLargestTable(*join.children[0])) break;
    const TableScanData& data = *AsTableScan(*origin->scan);
    if (!key) key.emplace(data.slot);
    key->columns.push_back(data.scan.columns(static_cast<int>(origin->column)));
  }
  return key;
}

// A row of `op` is of no use if it has NULL in one of `required`.
void MakeInner(LogicalOperator& op, const Bindings& required) {
  LogicalComparisonJoin* join = AsJoin(op);
  if (join != nullptr && !join->predicate &&
      (join->join_type == JoinType::LEFT || join->join_type == JoinType::RIGHT)) {
    const Bindings padded = op.children[join->join_type == JoinType::LEFT ? 1 : 0]->GetColumnBindings();
    if (std::ranges::find_first_of(required, padded) != required.end()) {
      join->join_type = JoinType::INNER;
      NoteTaken("inner_joins");
    }
  }
  for (size_t side = 0; side < op.children.size(); ++side) {
    Bindings below;
    const auto require = [&](const duckdb::Expression& value) {
      if (const auto* column = AsKeyColumn(value)) below.push_back(column->binding);
    };
    if (op.type == LogicalOperatorType::LOGICAL_FILTER || DistributesOver(op, side)) below = required;
    if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) {
      for (const auto [table_index, position] : required) {
        if (table_index == op.GetTableIndex()[0]) require(*op.expressions[position]);
      }
    } else if (join != nullptr && MayFilter(op, side)) {
      for (const duckdb::JoinCondition& condition : join->conditions) {
        if (!ComparesNulls(condition)) require(side == 0 ? *condition.left : *condition.right);
      }
    }
    MakeInner(*op.children[side], below);
  }
}

}  // namespace

bool UniqueKey::Holds(duckdb::ClientContext& connection) const {
  SmallTables* held = SmallTables::Of(connection);
  const auto bound = connection.registered_state->Get<BoundTables>(BoundTables::kKey);
  const auto rows = held != nullptr ? held->Hold(connection, bound->tables.at(slot), columns) : nullptr;
  if (!rows || !rows->is_unique) return false;
  Savings::Note(Saving::kDroppedJoin);
  return true;
}

std::vector<UniqueKey> DropUnusedJoins(duckdb::ClientContext& connection, OperatorPtr& plan) {
  static metrics::Counter dropped("unused_joins_dropped_total", "Left joins that planning found to change nothing");
  bool has_left_join = false;
  ForEachOperator(*plan,
                  [&](LogicalOperator& op) { has_left_join |= AsJoin(op) && AsJoin(op)->join_type == JoinType::LEFT; });
  std::vector<UniqueKey> premises;
  if (!has_left_join || SmallTables::Of(connection) == nullptr || !ShortCutsOf(connection).Allows("unused_joins"))
    return premises;
  DropUnusedParts(plan, [&](LogicalComparisonJoin& join, const auto& uses) -> std::optional<size_t> {
    std::optional<UniqueKey> key =
        join.join_type == JoinType::LEFT && uses[1].empty() ? KeyOfRightSide(join) : std::nullopt;
    if (!key || !key->Holds(connection)) return std::nullopt;
    premises.push_back(*std::move(key));
    dropped.Add();
    NoteTaken("unused_joins");
    return 0;
  });
  return premises;
}

void MakeJoinsInner(LogicalOperator& plan) { MakeInner(plan, {}); }

}  // namespace varve::sql

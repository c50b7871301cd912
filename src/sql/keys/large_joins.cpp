#include "sql/keys/large_joins.h"

#include <duckdb/planner/operator/list.hpp>

#include <algorithm>

#include "base/text.h"
#include "embedded/text_length.h"
#include "sql/estimates/key_sources.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/join_sides.h"
#include "sql/split/small_sides.h"

namespace varve::sql {
namespace {

using duckdb::LogicalGet;
using duckdb::LogicalOperator;

// The scan and the position of the column from which each value of `value` comes unchanged, NULL aside. Values that
// come from one scan come from one of its rows.
std::optional<KeyOrigin> OriginOfValues(LogicalOperator& op, const duckdb::Expression& value) {
  if (value.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return std::nullopt;
  const auto [table_index, position] = value.Cast<duckdb::BoundColumnRefExpression>().binding;
  switch (op.type) {
    using enum duckdb::LogicalOperatorType;
    case LOGICAL_GET:
      return OriginOf(op, value);
    case LOGICAL_PROJECTION:
      if (op.GetTableIndex()[0] != table_index) return std::nullopt;
      return OriginOfValues(*op.children[0], *op.expressions[position]);
    case LOGICAL_AGGREGATE_AND_GROUP_BY: {
      const auto& aggregate = op.Cast<duckdb::LogicalAggregate>();
      if (aggregate.group_index != table_index) return std::nullopt;
      return OriginOfValues(*op.children[0], *aggregate.groups[position]);
    }
    case LOGICAL_DISTINCT:
      if (op.Cast<duckdb::LogicalDistinct>().distinct_type != duckdb::DistinctType::DISTINCT) return std::nullopt;
      return OriginOfValues(*op.children[0], value);
    case LOGICAL_FILTER:
      return OriginOfValues(*op.children[0], value);
    case LOGICAL_COMPARISON_JOIN:
      return OriginOfValues(*op.children[0], value).or_else([&] { return OriginOfValues(*op.children[1], value); });
    default:
      return std::nullopt;
  }
}

bool Qualifies(const std::optional<KeyOrigin>& origin, const ShortCuts& short_cuts) {
  if (!origin) return false;
  const TableScanData& data = *AsTableScan(*origin->scan);
  return short_cuts.Wants("carried_filters", !IsSmall(*data.table)) && !data.visible &&
         !data.table->definition().options.has_row_rule() && data.scan.summary_needs().empty();
}

void AddJoin(duckdb::LogicalComparisonJoin& join, size_t target_side, const ShortCuts& short_cuts,
             std::vector<LargeJoin>& joins) {
  LargeJoin found{&join};
  for (const duckdb::JoinCondition& condition : join.conditions) {
    const duckdb::Expression& of_target = target_side == 0 ? *condition.left : *condition.right;
    const duckdb::Expression& of_source = target_side == 0 ? *condition.right : *condition.left;
    if (condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL ||
        !kernels::EqualsByBytes(of_target.return_type) || of_source.return_type != of_target.return_type)
      continue;
    // OriginOf stops at an aggregate, whose groups a filter below it would change.
    const std::optional<KeyOrigin> target = OriginOf(*join.children[target_side], of_target);
    if (!Qualifies(target, short_cuts)) continue;
    const std::optional<KeyOrigin> source = OriginOfValues(*join.children[1 - target_side], of_source);
    if (!Qualifies(source, short_cuts) ||
        !std::ranges::contains(FindKeySources(join.children[target_side], of_target), target->scan, &KeySource::scan))
      continue;
    if (found.keys.empty()) found = {&join, source->scan, target->scan};
    if (source->scan == found.source && target->scan == found.target)
      found.keys.emplace_back(source->column, target->column);
  }
  if (!found.keys.empty()) joins.push_back(std::move(found));
}

void AddJoins(LogicalOperator& op, const ShortCuts& short_cuts, std::vector<LargeJoin>& joins) {
  for (const OperatorPtr& child : op.children) AddJoins(*child, short_cuts, joins);
  if (op.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
  for (const size_t side : {0, 1}) {
    if (MayFilter(op, side)) AddJoin(op.Cast<duckdb::LogicalComparisonJoin>(), side, short_cuts, joins);
  }
}

}  // namespace

std::vector<LargeJoin> FindLargeJoins(LogicalOperator& plan, const ShortCuts& short_cuts) {
  std::vector<LargeJoin> joins;
  AddJoins(plan, short_cuts, joins);
  return joins;
}

const catalog::pb::Column* NamesakeIn(LogicalGet& scan, const catalog::pb::Column& other) {
  const std::vector<catalog::pb::Column>& columns = AsTableScan(scan)->table->definition().columns;
  const auto found = std::ranges::find_if(columns, [&](const catalog::pb::Column& column) {
    return column.type() == other.type() && embedded::TextLength::Of(column) == embedded::TextLength::Of(other) &&
           Lowercase(column.name()) == Lowercase(other.name());
  });
  return found != columns.end() ? &*found : nullptr;
}

}  // namespace varve::sql

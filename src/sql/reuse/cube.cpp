#include "sql/reuse/cube.h"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>

#include "sql/aggregates/aggregate_export.h"
#include "sql/aggregates/mobility.h"
#include "sql/aggregates/partial_aggregate.h"
#include "sql/estimates/estimates.h"

namespace varve::sql {
namespace {

using duckdb::ColumnBinding;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// A row of a cube costs the coordinator about what ten rows of a file cost a worker.
constexpr double kLeastShrinking = 64;
constexpr double kMostRows = 250'000;
// Late rows make a file span more days than its share.
constexpr double kLateDays = 2;

bool Gives(LogicalOperator& op, const duckdb::LogicalGet& scan) {
  if (&op == &scan) return true;
  if (op.type == LogicalOperatorType::LOGICAL_FILTER) return Gives(*op.children[0], scan);
  if (op.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return false;
  const duckdb::JoinType type = op.Cast<duckdb::LogicalJoin>().join_type;
  const bool inner = type == duckdb::JoinType::INNER;
  return ((inner || type == duckdb::JoinType::LEFT) && Gives(*op.children[0], scan)) ||
         (inner && Gives(*op.children[1], scan));
}

// Adds a column of `scan` to those of `op`, which Gives it.
void Expose(LogicalOperator& op, duckdb::LogicalGet& scan, ColumnBinding column) {
  if (std::ranges::contains(op.GetColumnBindings(), column)) return;
  if (&op == &scan) return scan.projection_ids.push_back(column.column_index);
  const size_t side = Gives(*op.children[0], scan) ? 0 : 1;
  const Bindings before = op.children[side]->GetColumnBindings();
  Expose(*op.children[side], scan, column);
  auto& map = op.children.size() == 1 ? op.Cast<duckdb::LogicalFilter>().projection_map
              : side == 0             ? op.Cast<duckdb::LogicalJoin>().left_projection_map
                                      : op.Cast<duckdb::LogicalJoin>().right_projection_map;
  if (map.empty()) return;
  const Bindings after = op.children[side]->GetColumnBindings();
  for (duckdb::idx_t& position : map) position = std::ranges::find(after, before[position]) - after.begin();
  map.push_back(std::ranges::find(after, column) - after.begin());
}

size_t FindGroup(const Expressions& groups, ColumnBinding column) {
  const auto is_column = [&](const ExpressionPtr& group) {
    return group->GetExpressionClass() == duckdb::ExpressionClass::BOUND_COLUMN_REF &&
           group->Cast<duckdb::BoundColumnRefExpression>().binding == column;
  };
  return std::ranges::find_if(groups, is_column) - groups.begin();
}

bool HasSmallStates(const LogicalOperator& op) {
  if (op.type != LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return false;
  return op.Cast<duckdb::LogicalAggregate>().grouping_sets.empty() && !op.expressions.empty() &&
         std::ranges::all_of(op.expressions, [](const ExpressionPtr& call) {
           const auto* half = dynamic_cast<const AggregateHalf*>(call.get());
           return half && !half->merged_column && half->how.has_state();
         });
}

}  // namespace

LogicalOperator& MergeOf(const SplitPlan& plan) {
  LogicalOperator* op = plan.last_step.get();
  while (!op->children[0]->children.empty()) op = op->children[0].get();
  return *op;
}

bool CubePays(duckdb::ClientContext& connection, const SplitPlan& plan, const OpenConditions& conditions,
              uint64_t groups) {
  LogicalOperator& root = plan.stage->plan();
  const auto* partial = dynamic_cast<const PartialAggregate*>(&root);
  if (partial && partial->whole_scan) return false;
  if (!HasSmallStates(root) || MergeOf(plan).type != root.type || !AttemptsAgree(root)) return false;
  LogicalOperator* leaf = &root;
  while (!leaf->children.empty()) leaf = leaf->children[0].get();
  const TableScanData& facts = *AsTableScan(*leaf);
  const double files = facts.scan.files_size();
  const auto rows = static_cast<double>(RowsInFiles(facts));
  if (rows == 0) return false;
  double large_files = 0;  // Those of at least the mean size count in full.
  for (const auto& file : facts.scan.files())
    large_files += std::min(1.0, static_cast<double>(file.row_count()) * files / rows);

  double cube_rows = static_cast<double>(std::max<uint64_t>(groups, 1)) * large_files;
  Bindings counted;
  for (const OpenConditions::Column& column : conditions.Columns()) {
    if (!Gives(*root.children[0], *column.scan) || column.type.IsFloating()) return false;
    if (std::ranges::contains(counted, column.binding)) continue;
    counted.push_back(column.binding);
    const TableScanData& data = *AsTableScan(*column.scan);
    const auto statistics = column.scan->function.statistics(
        connection, &data, column.scan->GetColumnIds()[column.binding.column_index].GetPrimaryIndex());
    if (!statistics || (column.scan != leaf && data.files_pruned > 0)) return false;
    auto values = static_cast<double>(statistics->GetDistinctCount());
    // Rows arrive in the order of their dates. Where they do not, the cube is found too large and given up.
    if (const auto days = CountPossibleValues(statistics.get());
        days && column.scan == leaf && column.type == duckdb::LogicalType::DATE) {
      values =
          kLateDays + static_cast<double>(*days) * rows / large_files / static_cast<double>(data.table->row_count());
    }
    if (values == 0) return false;
    cube_rows *= values;
  }
  return !counted.empty() && cube_rows <= std::min(kMostRows, rows / kLeastShrinking);
}

void MakeCube(SplitPlan& plan, OpenConditions& conditions) {
  auto& partial = plan.stage->plan().Cast<duckdb::LogicalAggregate>();
  const size_t own_groups = partial.groups.size();
  std::vector<size_t> positions;
  for (const OpenConditions::Column& column : conditions.Columns()) {
    positions.push_back(FindGroup(partial.groups, column.binding));
    if (positions.back() < partial.groups.size()) continue;
    Expose(*partial.children[0], *column.scan, column.binding);
    partial.groups.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(column.type, column.binding));
  }
  partial.group_stats.resize(partial.groups.size());

  auto filter = duckdb::make_uniq<duckdb::LogicalFilter>();
  for (size_t i = 0; i < partial.groups.size() + partial.expressions.size(); ++i) {
    if (i < own_groups || i >= partial.groups.size()) filter->projection_map.push_back(i);
  }
  conditions.Lift(partial.children[0], *filter, positions);
  partial.ResolveOperatorTypes();
  filter->children.push_back(MakeGatherOperator(plan.stage, false));
  filter->ResolveOperatorTypes();
  MergeOf(plan).children[0] = std::move(filter);
}

}  // namespace varve::sql

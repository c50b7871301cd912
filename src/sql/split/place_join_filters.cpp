// Filtering a join's second side by the keys that the first turned out to have: files on the coordinator, and row
// groups and rows on the workers.

#include <algorithm>

#include "sql/plan/pruning.h"
#include "sql/split/cardinality.h"
#include "sql/split/join_sides.h"
#include "sql/split/key_filter.h"
#include "sql/split/placer.h"

namespace varve::sql {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::ColumnBinding;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// Every worker reads all the keys.
constexpr uint64_t kMaxFilterKeys = 8'000'000;
// A filter that is expected to keep more of the rows is not worth its time.
constexpr double kMaxKeptShare = 0.6;
// The coordinator reads the keys to prune files.
constexpr uint64_t kMaxPruningKeys = 20'000;

// A table's column that feeds a join's key unchanged. Dropping a row there only drops rows with that key.
struct Target {
  OperatorPtr* filtered;  // The scan, with the key filters that it already has.
  duckdb::LogicalGet* scan;
  ColumnBinding column;
};

void FindTargets(OperatorPtr& op, const duckdb::Expression& key, std::vector<Target>& targets) {
  if (key.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return;
  const ColumnBinding column = key.Cast<BoundColumnRefExpression>().binding;
  if (!std::ranges::contains(op->GetColumnBindings(), column)) return;
  LogicalOperator* scan = op.get();
  while (dynamic_cast<LogicalKeyFilter*>(scan)) scan = scan->children[0].get();
  if (AsTableScan(*scan)) return targets.push_back({&op, &scan->Cast<duckdb::LogicalGet>(), column});

  switch (op->type) {
    using enum LogicalOperatorType;
    case LOGICAL_PROJECTION:
      return FindTargets(op->children[0], *op->expressions[column.column_index], targets);
    case LOGICAL_FILTER:
    case LOGICAL_ORDER_BY:
    case LOGICAL_UNNEST:
      return FindTargets(op->children[0], key, targets);
    case LOGICAL_AGGREGATE_AND_GROUP_BY: {
      const auto& aggregate = op->Cast<duckdb::LogicalAggregate>();
      if (column.table_index != aggregate.group_index || aggregate.grouping_sets.size() > 1) return;
      return FindTargets(op->children[0], *aggregate.groups[column.column_index], targets);
    }
    case LOGICAL_UNION:
      for (OperatorPtr& child : op->children) FindTargets(child, *ColumnsOf(*child)[column.column_index], targets);
      return;
    default:
      for (size_t side = 0; side < op->children.size(); ++side) {
        if (DistributesOver(*op, side)) FindTargets(op->children[side], key, targets);
      }
  }
}

// Calls `use` with each equality's key in `side`, and each target that it has in the other side.
template <typename Use>
void ForEachTarget(LogicalOperator& join, size_t side, const Use& use) {
  if (!MayFilter(join, 1 - side)) return;
  for (const duckdb::JoinCondition& condition : join.Cast<duckdb::LogicalComparisonJoin>().conditions) {
    if (!IsEquality(condition)) continue;
    std::vector<Target> targets;
    FindTargets(join.children[1 - side], side == 0 ? *condition.right : *condition.left, targets);
    for (const Target& target : targets)
      use(side == 0 ? *condition.left : *condition.right, condition.comparison, target);
  }
}

// Another reader of `rows` that gives only `key`.
OperatorPtr ReadKeys(duckdb::Binder& binder, LogicalOperator& rows, const duckdb::Expression& key, bool whole) {
  OperatorPtr keys = rows.Cast<LogicalEarlierResult>().Alias(rows.GetColumnBindings());
  if (auto* shuffled = dynamic_cast<LogicalShuffled*>(&rows)) {
    const Bindings used = ColumnsUsedBy(key);
    const Bindings all = rows.GetColumnBindings();
    std::vector<uint32_t> positions;
    for (const ColumnBinding& column : used) positions.push_back(std::ranges::find(all, column) - all.begin());
    if (!used.empty()) keys = shuffled->Select(positions, used);
    keys->Cast<LogicalShuffled>().whole = whole;
  }
  PutProjectionAbove(keys, binder.GenerateTableIndex(), ListOf(key.Copy()));
  return keys;
}

}  // namespace

// The side runs once more, ahead of the fragment, which stays as it is.
void Placer::PruneByRepeatedSide(LogicalOperator& join, size_t side) {
  LogicalOperator& rows = *join.children[side];
  if (!options_.pruning || !steps_.runs() || rows.estimated_cardinality > kMaxPruningKeys || !DropsRows(rows)) return;
  ForEachTarget(join, side, [&](const duckdb::Expression& key, ExpressionType comparison, const Target& target) {
    if (key.IsVolatile() || !IsClusteredBy(*target.scan, target.column)) return;
    OperatorPtr keys = rows.Copy(context_);
    PrepareEstimates(context_, *keys);
    PutProjectionAbove(keys, binder_.GenerateTableIndex(), ListOf(key.Copy()));
    PruneFiles(std::move(keys), comparison, *target.scan, target.column);
  });
}

void Placer::PruneFiles(OperatorPtr keys, ExpressionType comparison, duckdb::LogicalGet& scan, ColumnBinding column) {
  Materialize(keys, Gather(keys, Place(keys)), {});
  if (!FitsEveryWorker(*keys)) return;
  PruneByKeys(scan, column, keys->Cast<LogicalComputed>().rows(),
              comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM);
}

void Placer::FilterByKeys(LogicalOperator& join, size_t side) {
  if (!options_.pruning) return;
  LogicalOperator& rows = *join.children[side];
  const bool on_workers = dynamic_cast<LogicalShuffled*>(&rows) != nullptr;
  ForEachTarget(join, side, [&](const duckdb::Expression& key, ExpressionType comparison, const Target& target) {
    if (key.IsVolatile()) return;
    if (steps_.runs() && rows.estimated_cardinality <= kMaxPruningKeys && IsClusteredBy(*target.scan, target.column)) {
      PruneFiles(ReadKeys(binder_, rows, key, false), comparison, *target.scan, target.column);
    }

    if (rows.estimated_cardinality > kMaxFilterKeys || (!on_workers && !FitsEveryWorker(rows))) return;
    const uint64_t scanned = RowsInFiles(*AsTableScan(*target.scan));
    const BoundColumnRefExpression column(key.return_type, target.column);
    const double share = EstimateMatchingShare(context_, *target.scan, column, rows, key);
    const bool pays =
        scanned >= options_.filtered_rows && scanned > rows.estimated_cardinality && share <= kMaxKeptShare;
    if (!pays && options_.filtered_rows > 0) return;
    OperatorPtr& filtered = *target.filtered;
    filtered = duckdb::make_uniq<LogicalKeyFilter>(std::move(filtered), column.Copy(), comparison,
                                                   ReadKeys(binder_, rows, key, true));
    filtered->estimated_cardinality =
        static_cast<uint64_t>(static_cast<double>(filtered->estimated_cardinality) * share);
  });
}

}  // namespace varve::sql

// Filtering a join's second side by the keys that the first turned out to have: files on the coordinator, and row
// groups and rows on the workers.

#include <duckdb/common/types/value_map.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/in_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>

#include <algorithm>
#include <map>

#include "sql/estimates/cardinality.h"
#include "sql/estimates/estimates.h"
#include "sql/estimates/key_filter.h"
#include "sql/estimates/key_sources.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/column_replacement.h"
#include "sql/logical/join_sides.h"
#include "sql/logical/scan_filters.h"
#include "sql/prune/pruning.h"
#include "sql/split/placer.h"
#include "sql/split/small_sides.h"

namespace varve::sql {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::ColumnBinding;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;

// Every worker reads all the keys.
constexpr uint64_t kMaxFilterKeys = 8'000'000;
// A filter that is expected to keep more of the rows is not worth its time.
constexpr double kMaxKeptShare = 0.6;
// Each worker reads all the keys, and so many of them take as long as a row that is shuffled in vain.
constexpr double kKeysPerShuffledRow = 6;
// The coordinator reads the keys to prune files.
constexpr uint64_t kMaxPruningKeys = 20'000;
constexpr std::array kOrderings = {ExpressionType::COMPARE_LESSTHAN, ExpressionType::COMPARE_LESSTHANOREQUALTO,
                                   ExpressionType::COMPARE_GREATERTHAN, ExpressionType::COMPARE_GREATERTHANOREQUALTO};

// With more keys, too many row groups pass their Bloom filters by chance.
constexpr uint64_t kMaxNeedles = 4096;
// Sieving fewer rows costs less than the stage that fetches the keys.
constexpr uint64_t kLeastRowsForNeedles = 2'000'000;

// The rows that give the keys may repeat them, as the lines of a basket do.
constexpr uint64_t kMaxRowsOfNeedles = 4 * kMaxNeedles;

// Whether most row groups are likely to lack all the keys of so many rows, which only their Bloom filters can tell.
bool SuitsNeedles(duckdb::LogicalGet& scan, ColumnBinding column, uint64_t keys, const ShortCuts& short_cuts) {
  constexpr uint64_t kMostRowsPerValue = 16;
  const TableScanData& data = *AsTableScan(scan);
  const duckdb::ColumnIndex& index = scan.GetColumnIds()[column.column_index];
  const duckdb::LogicalType& type = scan.GetColumnType(index);
  if (keys > kMaxRowsOfNeedles || !short_cuts.Wants("needles", RowsInFiles(data) >= kLeastRowsForNeedles) ||
      index.IsVirtualColumn() || (type != duckdb::LogicalType::UUID && type != duckdb::LogicalType::VARCHAR) ||
      !kernels::EqualsByBytes(type))
    return false;
  return !data.table || short_cuts.Forces("needles") ||
         EstimateValuesInTable(scan, column) * kMostRowsPerValue >= data.table->row_count();
}

void AddNeedles(duckdb::LogicalGet& scan, ColumnBinding column, const duckdb::ColumnDataCollection& keys) {
  duckdb::value_set_t distinct;
  duckdb::vector<duckdb::Value> values;
  for (const duckdb::DataChunk& chunk : keys.Chunks()) {
    for (size_t row = 0; row < chunk.size(); ++row) {
      if (duckdb::Value key = chunk.GetValue(0, row); !key.IsNull() && distinct.insert(key).second)
        values.push_back(std::move(key));
    }
  }
  if (values.empty() || values.size() > kMaxNeedles) return;
  NoteTaken("needles");
  AddFilter(scan, scan.GetColumnIds()[column.column_index].GetPrimaryIndex(),
            duckdb::make_uniq<duckdb::OptionalFilter>(duckdb::make_uniq<duckdb::InFilter>(std::move(values))));
}

bool GainsByKeys(const KeySource& target, uint64_t keys, const ShortCuts& short_cuts) {
  return SuitsNeedles(*target.scan, target.column, keys, short_cuts) ||
         short_cuts.Wants("pruning_by_keys", IsClusteredBy(*target.scan, target.column));
}

// Calls `use` with each equality's key in `side`, and each target that it has in the other side.
template <typename Use>
void ForEachTarget(LogicalOperator& join, size_t side, const Use& use) {
  if (!MayFilter(join, 1 - side)) return;
  for (const duckdb::JoinCondition& condition : join.Cast<duckdb::LogicalComparisonJoin>().conditions) {
    if (!IsEquality(condition)) continue;
    const auto targets = FindKeySources(join.children[1 - side], side == 0 ? *condition.right : *condition.left);
    for (const KeySource& target : targets)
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

// If `side` is one known row, as that of `day > (SELECT max(day) - 7 ...)` is, its values bound the other's scans.
void FilterByOnlyRow(duckdb::ClientContext& context, LogicalOperator& join, size_t side) {
  const auto* computed = dynamic_cast<LogicalComputed*>(join.children[side].get());
  if (computed == nullptr || computed->rows().Count() != 1 || !MayFilter(join, 1 - side)) return;
  const Bindings columns = join.children[side]->GetColumnBindings();
  const duckdb::ColumnDataRowCollection row = computed->rows().GetRows();
  for (const duckdb::JoinCondition& condition : join.Cast<duckdb::LogicalComparisonJoin>().conditions) {
    const ExpressionType comparison =
        side == 0 ? duckdb::FlipComparisonExpression(condition.comparison) : condition.comparison;
    if (!std::ranges::contains(kOrderings, comparison)) continue;
    ExpressionPtr limit = (side == 0 ? condition.left : condition.right)->Copy();
    ReplaceColumns(limit, [&](ColumnBinding column) {
      return duckdb::make_uniq<duckdb::BoundConstantExpression>(
          row.GetValue(std::ranges::find(columns, column) - columns.begin(), 0));
    });
    duckdb::Value value;
    if (!limit->IsFoldable() || !duckdb::ExpressionExecutor::TryEvaluateScalar(context, *limit, value) ||
        value.IsNull())
      continue;
    for (const KeySource& target :
         FindKeySources(join.children[1 - side], side == 0 ? *condition.right : *condition.left)) {
      if (!PrunableColumn(*target.scan, target.column)) continue;
      const duckdb::ColumnIndex& index = target.scan->GetColumnIds()[target.column.column_index];
      const duckdb::LogicalType& type = target.scan->GetColumnType(index);
      if (type != value.type()) continue;
      auto filter = duckdb::make_uniq<duckdb::ConstantFilter>(comparison, value);
      const ExpressionPtr test = filter->ToExpression(BoundColumnRefExpression(type, target.column));
      NoteTaken("bounds_by_one_row");
      KeepFiles(*target.scan, FindFiles(*target.scan, TranslateCondition(*target.scan, *test)));
      if (!(type.IsNumeric() || type.IsTemporal()) || !kernels::IsNarrowInteger(type)) continue;
      target.scan->table_filters.PushFilter(index, std::move(filter));
    }
  }
}

}  // namespace

// Whether `side` is at most one row, and is compared by order with a column by which files can be skipped.
bool Placer::BoundsClusteredScan(LogicalOperator& join, size_t side) const {
  if (!options_.pruning || !MayFilter(join, 1 - side) || BoundRows(*join.children[side]) != 1) return false;
  return std::ranges::any_of(join.Cast<duckdb::LogicalComparisonJoin>().conditions, [&](const auto& condition) {
    return std::ranges::contains(kOrderings, condition.comparison) &&
           std::ranges::any_of(FindKeySources(join.children[1 - side], side == 0 ? *condition.right : *condition.left),
                               [&](const KeySource& target) {
                                 return short_cuts_.Wants("bounds_by_one_row",
                                                          IsClusteredBy(*target.scan, target.column));
                               });
  });
}

// The side runs once more, ahead of the fragment, which stays as it is.
void Placer::PruneByRepeatedSide(LogicalOperator& join, size_t side) {
  LogicalOperator& rows = *join.children[side];
  if (!options_.pruning || !steps_.runs() || rows.estimated_cardinality > kMaxPruningKeys) return;
  ForEachTarget(join, side, [&](const duckdb::Expression& key, ExpressionType comparison, const KeySource& target) {
    const std::optional<KeyOrigin> origin = OriginOf(rows, key);
    const bool has_key_set = origin && !origin->is_filtered_later && comparison == ExpressionType::COMPARE_EQUAL &&
                             GivesKeySet(*origin, *target.scan) && HoldsSmallTables(context_);
    if (has_key_set || key.IsVolatile() || !GainsByKeys(target, rows.estimated_cardinality, short_cuts_)) return;
    const BoundColumnRefExpression column(key.return_type, target.column);
    if (!DropsRows(rows) && EstimateMatchingShare(context_, *target.scan, column, rows, key) > kMaxKeptShare) return;
    OperatorPtr keys = rows.Copy(context_);
    PrepareEstimates(context_, *keys);
    PutProjectionAbove(keys, binder_.GenerateTableIndex(), ListOf(key.Copy()));
    PruneFiles(std::move(keys), comparison, *target.scan, target.column);
  });
}

void Placer::PruneFiles(OperatorPtr keys, ExpressionType comparison, duckdb::LogicalGet& scan, ColumnBinding column) {
  Materialize(keys, Gather(keys, Place(keys)), {});
  if (!FitsEveryWorker(*keys)) return;
  const duckdb::ColumnDataCollection& rows = keys->Cast<LogicalComputed>().rows();
  const bool null_matches = comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
  if (PrunableColumn(scan, column) && short_cuts_.Allows("pruning_by_keys")) {
    PruneByKeys(scan, column, rows, null_matches);
    NoteTaken("pruning_by_keys");
  }
  if (!null_matches && SuitsNeedles(scan, column, rows.Count(), short_cuts_)) AddNeedles(scan, column, rows);
}

void Placer::FilterByKeys(LogicalOperator& join, size_t side) {
  if (!options_.pruning) return;
  if (short_cuts_.Allows("bounds_by_one_row")) FilterByOnlyRow(context_, join, side);
  LogicalOperator& rows = *join.children[side];
  const bool on_workers = dynamic_cast<LogicalShuffled*>(&rows) != nullptr;
  // The second part of a key faces only the rows that the first has left.
  std::map<const duckdb::LogicalGet*, double> shares_left;
  ForEachTarget(join, side, [&](const duckdb::Expression& key, ExpressionType comparison, const KeySource& target) {
    if (key.IsVolatile()) return;
    if (steps_.runs() && rows.estimated_cardinality <= kMaxPruningKeys &&
        GainsByKeys(target, rows.estimated_cardinality, short_cuts_)) {
      PruneFiles(ReadKeys(binder_, rows, key, false), comparison, *target.scan, target.column);
    }

    if (rows.estimated_cardinality > kMaxFilterKeys || (!on_workers && !FitsEveryWorker(rows))) return;
    const uint64_t scanned = RowsInFiles(*AsTableScan(*target.scan));
    const BoundColumnRefExpression column(key.return_type, target.column);
    const double share = EstimateMatchingShare(context_, *target.scan, column, rows, key);
    double& share_left = shares_left.try_emplace(target.scan, 1).first->second;
    const double keys_read = static_cast<double>(rows.estimated_cardinality) * CountSenders(*target.scan);
    const bool pays = scanned >= options_.filtered_rows && scanned > rows.estimated_cardinality &&
                      share <= kMaxKeptShare &&
                      static_cast<double>(scanned) * share_left * kKeysPerShuffledRow > keys_read;
    if (!short_cuts_.Wants("key_filters", pays || options_.filtered_rows == 0)) return;
    NoteTaken("key_filters");
    share_left *= share;
    OperatorPtr& filtered = *target.filtered;
    filtered = duckdb::make_uniq<LogicalKeyFilter>(std::move(filtered), column.Copy(), comparison,
                                                   ReadKeys(binder_, rows, key, true));
    filtered->estimated_cardinality =
        static_cast<uint64_t>(static_cast<double>(filtered->estimated_cardinality) * share);
  });
}

}  // namespace varve::sql

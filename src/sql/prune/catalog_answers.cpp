#include "sql/prune/catalog_answers.h"

#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>

#include "catalog/files/file_bounds.h"
#include "embedded/order_key.h"
#include "sql/estimates/estimates.h"
#include "sql/prune/pruning.h"
#include "sql/short_cuts.h"

namespace varve::sql {
namespace {

using catalog::LiveFile;
using catalog::Predicate;
using duckdb::LogicalGet;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// A top-N first tries this share of its column's range, as a power of two, and then twice as much each time.
constexpr int kFinestShift = 16;
constexpr int kRefinements = 5;

// The scan that gives the rows of `op`, if pruning has seen every condition on them. `column` is followed down to it.
LogicalGet* FindScan(LogicalOperator& op, const duckdb::Expression** column = nullptr) {
  if (column && (*column)->GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return nullptr;
  if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) {
    if (column)
      *column = op.expressions[(*column)->Cast<duckdb::BoundColumnRefExpression>().binding.column_index].get();
    return FindScan(*op.children[0], column);
  }
  LogicalOperator& scan = op.type == LogicalOperatorType::LOGICAL_FILTER ? *op.children[0] : op;
  const TableScanData* data = AsTableScan(scan);
  return data && data->conditions ? &scan.Cast<LogicalGet>() : nullptr;
}

uint64_t CountSureRows(const std::vector<LiveFile>& files) {
  uint64_t rows = 0;
  for (const LiveFile& live : files) rows += live.match == catalog::Match::kAll ? live.file.row_count() : 0;
  return rows;
}

void StopAtLimit(LogicalOperator& limit, uint64_t rows) {
  LogicalGet* scan = FindScan(*limit.children[0]);
  if (!scan) return;
  const TableScanData& data = *AsTableScan(*scan);
  const std::vector<LiveFile> first = data.table->PruneTo(*data.conditions, catalog::Match::kAll, rows);
  if (CountSureRows(first) >= rows) KeepFiles(*scan, first);
}

// Order keys at which a top-N might stop, from the one that leaves the fewest rows.
struct Thresholds {
  uint64_t count = 0;
  std::function<std::string(uint64_t distance)> at;
};

// Every value of an integer, which spares listing the files. Otherwise where each file ends.
Thresholds ThresholdsOf(duckdb::ClientContext& context, LogicalGet& scan, const duckdb::BoundColumnRefExpression& key,
                        bool descending) {
  const std::shared_ptr<duckdb::BaseStatistics> statistics(
      scan.function
          .statistics(context, scan.bind_data.get(), scan.GetColumnIds()[key.binding.column_index].GetPrimaryIndex())
          .release());
  if (const std::optional<uint64_t> values = CountPossibleValues(statistics.get())) {
    return {*values, [statistics, descending](uint64_t distance) {
              std::string order_key;
              WithIntegerType(statistics->GetType(), [&]<typename T>(T) {
                const uint64_t bound =
                    descending ? static_cast<uint64_t>(duckdb::NumericStats::GetMax<T>(*statistics)) - distance
                               : static_cast<uint64_t>(duckdb::NumericStats::GetMin<T>(*statistics)) + distance;
                order_key = embedded::OrderKey(duckdb::Value::CreateValue(static_cast<T>(bound)));
              });
              return order_key;
            }};
  }
  const TableScanData& data = *AsTableScan(scan);
  std::vector<std::string> ends;
  for (const auto& [file, bounds] :
       catalog::BoundsOfFiles(*data.table, data.conditions.value(), PrunableColumn(scan, key.binding).value())) {
    if (!bounds.Has(descending ? catalog::Bounds::kHasMin : catalog::Bounds::kHasMax)) continue;
    ends.emplace_back((descending ? bounds.min : bounds.max).view());
  }
  std::ranges::sort(ends);
  if (descending) std::ranges::reverse(ends);
  const size_t count = ends.size();
  return {count, [ends = std::move(ends)](uint64_t distance) { return ends[distance]; }};
}

// Looks for a value that enough rows are known to reach. No row short of it can then be among the first.
std::optional<std::vector<LiveFile>> FindLeadingFiles(duckdb::ClientContext& context, LogicalOperator& input,
                                                      const duckdb::BoundOrderByNode& order, uint64_t rows) {
  const duckdb::Expression* key = order.expression.get();
  LogicalGet* scan = FindScan(input, &key);
  if (!scan) return std::nullopt;
  const duckdb::ColumnBinding binding = key->Cast<duckdb::BoundColumnRefExpression>().binding;
  if (!IsClusteredBy(*scan, binding)) return std::nullopt;
  const catalog::ColumnId column = *PrunableColumn(*scan, binding);
  const bool descending = order.type == duckdb::OrderType::DESCENDING;
  const Thresholds thresholds = ThresholdsOf(context, *scan, key->Cast<duckdb::BoundColumnRefExpression>(), descending);
  const uint64_t values = thresholds.count;
  if (values == 0 || CountFiles(*scan, {.kind = Predicate::Kind::kAnd}).sure_rows < rows) return std::nullopt;

  const auto within = [&](uint64_t distance) {
    Predicate leading{.kind = Predicate::Kind::kRange, .column = column};
    (descending ? leading.lower : leading.upper) = Predicate::Bound{thresholds.at(distance)};
    if (order.null_order != duckdb::OrderByNullType::NULLS_LAST) {
      leading = {.kind = Predicate::Kind::kOr,
                 .children = {leading, {.kind = Predicate::Kind::kIsNull, .column = column}}};
    }
    return leading;
  };
  const auto falls_short = [&](uint64_t distance) { return CountFiles(*scan, within(distance)).sure_rows < rows; };
  uint64_t too_near = 0;
  uint64_t far_enough = values >> kFinestShift;
  while (falls_short(far_enough)) {
    if (far_enough == values - 1) return std::nullopt;
    too_near = far_enough;
    far_enough += std::min(far_enough + 1, values - 1 - far_enough);
  }
  for (int i = 0; i < kRefinements; ++i) {
    const uint64_t middle = std::midpoint(too_near, far_enough);
    (falls_short(middle) ? too_near : far_enough) = middle;
  }
  return FindFiles(*scan, within(far_enough));
}

bool CountsRows(const ExpressionPtr& expression) {
  const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
  return call.function.name == "count_star" && !call.filter;
}

// The files that may hold a min or max.
std::optional<std::vector<LiveFile>> FindExtreme(duckdb::ClientContext& context, LogicalOperator& input,
                                                 const duckdb::Expression& aggregate) {
  const auto& call = aggregate.Cast<duckdb::BoundAggregateExpression>();
  if ((call.function.name != "min" && call.function.name != "max") || call.filter || call.children.size() != 1)
    return std::nullopt;
  const auto direction = call.function.name == "min" ? duckdb::OrderType::ASCENDING : duckdb::OrderType::DESCENDING;
  return FindLeadingFiles(context, input, {direction, duckdb::OrderByNullType::NULLS_LAST, call.children[0]->Copy()},
                          1);
}

void AggregateFromCatalog(duckdb::Binder& binder, OperatorPtr& op) {
  auto& aggregate = op->Cast<duckdb::LogicalAggregate>();
  if (!aggregate.groups.empty() || aggregate.grouping_sets.size() > 1 || !aggregate.grouping_functions.empty()) return;
  LogicalGet* scan = FindScan(*aggregate.children[0]);
  if (!scan) return;
  std::map<catalog::FileId, LiveFile> needed;
  std::vector<size_t> counts;
  for (const auto [position, call] : std::views::enumerate(aggregate.expressions)) {
    if (CountsRows(call)) {
      counts.push_back(position);
      continue;
    }
    const std::optional<std::vector<LiveFile>> leading = FindExtreme(binder.context, *aggregate.children[0], *call);
    if (!leading) return;
    for (const LiveFile& live : *leading) needed.emplace(live.file.id(), live);
  }
  const TableScanData& data = *AsTableScan(*scan);
  int64_t known = 0;
  if (!counts.empty()) {
    const catalog::FileCount all = data.table->Count(*data.conditions);
    if (all.sure_rows == 0) return;
    for (LiveFile& live : data.table->PruneTo(*data.conditions, catalog::Match::kSome, UINT64_MAX)) {
      needed.emplace(live.file.id(), std::move(live));
    }
    known = static_cast<int64_t>(all.rows);
    for (const auto& [id, live] : needed) known -= static_cast<int64_t>(live.file.row_count());
  } else if (aggregate.expressions.empty()) {
    return;
  }
  KeepFiles(*scan, {std::from_range, std::views::values(needed)});
  NoteTaken("catalog_answers");
  if (known == 0) return;

  const duckdb::idx_t table_index = std::exchange(aggregate.aggregate_index, binder.GenerateTableIndex());
  Expressions results = ColumnsOf(aggregate);
  for (const size_t position : counts) {
    Expressions terms = ListOf(std::move(results[position]));
    terms.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(known)));
    results[position] = Call(binder, "+", std::move(terms));
  }
  PutProjectionAbove(op, table_index, std::move(results));
}

}  // namespace

void AnswerFromCatalog(duckdb::Binder& binder, OperatorPtr& plan) {
  for (OperatorPtr& child : plan->children) AnswerFromCatalog(binder, child);
  if (plan->type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return AggregateFromCatalog(binder, plan);
  const std::optional<uint64_t> rows = RowsUpToLimit(*plan);
  if (!rows) return;
  if (plan->type == LogicalOperatorType::LOGICAL_LIMIT) return StopAtLimit(*plan, *rows);
  LogicalOperator& input = *plan->children[0];
  const auto leading = FindLeadingFiles(binder.context, input, plan->Cast<duckdb::LogicalTopN>().orders[0], *rows);
  if (leading) KeepFiles(*FindScan(input), *leading);
}

}  // namespace varve::sql

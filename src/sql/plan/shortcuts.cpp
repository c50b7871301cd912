#include "sql/plan/shortcuts.h"

#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <numeric>

#include "embedded/order_key.h"
#include "sql/plan/pruning.h"
#include "sql/split/estimates.h"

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

bool MatchesWhole(const LiveFile& live) { return live.match == catalog::Match::kAll; }

uint64_t CountSureRows(const std::vector<LiveFile>& files) {
  uint64_t rows = 0;
  for (const LiveFile& live : files) rows += MatchesWhole(live) ? live.file.row_count() : 0;
  return rows;
}

void StopAtLimit(LogicalOperator& limit, uint64_t rows) {
  LogicalGet* scan = FindScan(*limit.children[0]);
  if (!scan) return;
  std::vector<LiveFile> enough;
  uint64_t found = 0;
  for (LiveFile& live : FindFiles(*scan, {.kind = Predicate::Kind::kAnd})) {
    if (!MatchesWhole(live)) continue;
    found += live.file.row_count();
    enough.push_back(std::move(live));
    if (found >= rows) return KeepFiles(*scan, enough);
  }
}

// Looks for a value that enough rows are known to reach. No row short of it can then be among the first.
void KeepLeadingFiles(duckdb::ClientContext& context, duckdb::LogicalTopN& top, uint64_t rows) {
  const duckdb::BoundOrderByNode& order = top.orders[0];
  const duckdb::Expression* key = order.expression.get();
  LogicalGet* scan = FindScan(*top.children[0], &key);
  if (!scan) return;
  const duckdb::ColumnBinding binding = key->Cast<duckdb::BoundColumnRefExpression>().binding;
  if (!IsClusteredBy(*scan, binding)) return;
  const catalog::ColumnId column = *PrunableColumn(*scan, binding);
  const auto statistics = scan->function.statistics(context, scan->bind_data.get(),
                                                    scan->GetColumnIds()[binding.column_index].GetPrimaryIndex());
  const std::optional<uint64_t> values = CountPossibleValues(statistics.get());
  if (!values || CountSureRows(FindFiles(*scan, {.kind = Predicate::Kind::kAnd})) < rows) return;

  const bool descending = order.type == duckdb::OrderType::DESCENDING;
  const auto find_files_within = [&](uint64_t distance) {
    Predicate leading{.kind = Predicate::Kind::kRange, .column = column};
    WithIntegerType(key->return_type, [&]<typename T>(T) {
      const uint64_t bound = descending
                                 ? static_cast<uint64_t>(duckdb::NumericStats::GetMax<T>(*statistics)) - distance
                                 : static_cast<uint64_t>(duckdb::NumericStats::GetMin<T>(*statistics)) + distance;
      (descending ? leading.lower : leading.upper) =
          Predicate::Bound{embedded::OrderKey(duckdb::Value::CreateValue(static_cast<T>(bound)))};
    });
    if (order.null_order != duckdb::OrderByNullType::NULLS_LAST) {
      leading = {.kind = Predicate::Kind::kOr,
                 .children = {leading, {.kind = Predicate::Kind::kIsNull, .column = column}}};
    }
    return FindFiles(*scan, std::move(leading));
  };
  uint64_t too_near = 0;
  uint64_t far_enough = *values >> kFinestShift;
  while (CountSureRows(find_files_within(far_enough)) < rows) {
    if (far_enough == *values - 1) return;
    too_near = far_enough;
    far_enough += std::min(far_enough + 1, *values - 1 - far_enough);
  }
  for (int i = 0; i < kRefinements; ++i) {
    const uint64_t middle = std::midpoint(too_near, far_enough);
    (CountSureRows(find_files_within(middle)) < rows ? too_near : far_enough) = middle;
  }
  KeepFiles(*scan, find_files_within(far_enough));
}

bool CountsRows(const ExpressionPtr& expression) {
  const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
  return call.function.name == "count_star" && !call.filter;
}

void CountFromCatalog(duckdb::Binder& binder, OperatorPtr& op) {
  auto& aggregate = op->Cast<duckdb::LogicalAggregate>();
  if (!aggregate.groups.empty() || aggregate.grouping_sets.size() > 1 || !aggregate.grouping_functions.empty()) return;
  LogicalGet* scan = FindScan(*aggregate.children[0]);
  if (!scan || !std::ranges::all_of(aggregate.expressions, CountsRows)) return;
  std::vector<LiveFile> files = FindFiles(*scan, {.kind = Predicate::Kind::kAnd});
  const auto known = static_cast<int64_t>(CountSureRows(files));
  if (known == 0) return;
  std::erase_if(files, MatchesWhole);
  KeepFiles(*scan, files);

  const duckdb::idx_t table_index = std::exchange(aggregate.aggregate_index, binder.GenerateTableIndex());
  Expressions counts = ColumnsOf(aggregate);
  for (ExpressionPtr& count : counts) {
    Expressions terms = ListOf(std::move(count));
    terms.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(known)));
    count = Call(binder, "+", std::move(terms));
  }
  PutProjectionAbove(op, table_index, std::move(counts));
}

}  // namespace

void TakeShortcuts(duckdb::Binder& binder, OperatorPtr& plan) {
  for (OperatorPtr& child : plan->children) TakeShortcuts(binder, child);
  if (plan->type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return CountFromCatalog(binder, plan);
  const std::optional<uint64_t> rows = RowsUpToLimit(*plan);
  if (!rows) return;
  if (plan->type == LogicalOperatorType::LOGICAL_LIMIT) return StopAtLimit(*plan, *rows);
  KeepLeadingFiles(binder.context, plan->Cast<duckdb::LogicalTopN>(), *rows);
}

}  // namespace varve::sql

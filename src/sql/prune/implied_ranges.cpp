#include "sql/prune/implied_ranges.h"

#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>

#include "base/metrics.h"
#include "embedded/key_set_filter.h"
#include "embedded/order_key.h"
#include "sql/logical/plan_tree.h"
#include "sql/prune/inversion.h"
#include "sql/short_cuts.h"
#include "sql/table_scan.h"
#include "sql/watched_table.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using Kind = Predicate::Kind;

// Has all the values of a column that pass some condition, and maybe more.
struct Hull {
  bool has_values() const { return low <= high; }

  int64_t low = INT64_MAX;
  int64_t high = INT64_MIN;
  bool has_null = false;
};

std::optional<int64_t> NumberOf(std::string_view key) {
  return embedded::FromOrderKey(key, duckdb::LogicalType::BIGINT).transform(duckdb::BigIntValue::Get);
}

bool Names(const Predicate& condition, catalog::ColumnId column) {
  return condition.column == column ||
         std::ranges::any_of(condition.children, [&](const Predicate& child) { return Names(child, column); });
}

Hull Narrow(Hull hull, const Predicate& condition, catalog::ColumnId column) {
  if (condition.kind == Kind::kAnd) {
    for (const Predicate& child : condition.children) hull = Narrow(hull, child, column);
    return hull;
  }
  if (condition.kind == Kind::kOr) {
    Hull all;
    for (const Predicate& child : condition.children) {
      const Hull one = Narrow(hull, child, column);
      all.has_null |= one.has_null;
      if (one.has_values()) all = {std::min(all.low, one.low), std::max(all.high, one.high), all.has_null};
    }
    return all;
  }
  if (condition.kind == Kind::kOpaque || condition.column != column) return hull;
  if (condition.kind == Kind::kIsNull) return {.has_null = hull.has_null};
  hull.has_null = false;
  if (const auto& lower = condition.lower; lower && NumberOf(lower->key)) {
    const int64_t low = NumberOf(lower->key).value();
    hull.low = std::max(hull.low, lower->inclusive || low == INT64_MAX ? low : low + 1);
  }
  if (const auto& upper = condition.upper; upper && NumberOf(upper->key)) {
    const int64_t high = NumberOf(upper->key).value();
    hull.high = std::min(hull.high, upper->inclusive || high == INT64_MIN ? high : high - 1);
  }
  return hull;
}

void PushRange(duckdb::LogicalGet& scan, duckdb::idx_t position) {
  static metrics::Counter pushed("implied_bounds_total", "Bounds of a column that a scan got from an expression of it");
  const TableScanData& data = *AsTableScan(scan);
  const duckdb::LogicalType& type = scan.returned_types[position];
  const catalog::ColumnId column = data.scan.columns(static_cast<int>(position)).id();
  if (!embedded::SuitsKeySet(type) || !Names(data.conditions.value(), column)) return;
  const catalog::pb::ColumnStats stats = Unwatched(data.table)->Summarize(column);
  const Hull all{.low = stats.has_min() ? NumberOf(stats.min()).value_or(INT64_MIN) : INT64_MIN,
                 .high = stats.has_max() ? NumberOf(stats.max()).value_or(INT64_MAX) : INT64_MAX,
                 .has_null = !stats.has_null_count() || stats.null_count() > 0};
  const Hull passing = Narrow(all, data.conditions.value(), column);
  const std::optional<Domain> plain = DomainOf(stats, type);
  if (!plain || passing.has_null || !passing.has_values()) return;
  const auto push = [&](duckdb::ExpressionType comparison, int64_t bound) {
    const auto value = embedded::FromOrderKey(embedded::OrderKey(duckdb::Value::BIGINT(bound)), type);
    if (!value || bound < plain->low || bound > plain->high) return;
    scan.table_filters.PushFilter(duckdb::ColumnIndex(position),
                                  duckdb::make_uniq<duckdb::ConstantFilter>(comparison, *value));
    pushed.Add();
    NoteTaken("implied_ranges");
  };
  if (passing.low > all.low) push(duckdb::ExpressionType::COMPARE_GREATERTHANOREQUALTO, passing.low);
  if (passing.high < all.high) push(duckdb::ExpressionType::COMPARE_LESSTHANOREQUALTO, passing.high);
}

}  // namespace

void PushImpliedRanges(duckdb::LogicalOperator& plan) {
  ForEachOperator(plan, [](duckdb::LogicalOperator& op) {
    if (op.type != duckdb::LogicalOperatorType::LOGICAL_FILTER) return;
    // A scan of derived files has no conditions, and the table's statistics say nothing about those.
    const TableScanData* data = AsTableScan(*op.children[0]);
    if (data == nullptr || !data->table || !data->conditions) return;
    auto& scan = op.children[0]->Cast<duckdb::LogicalGet>();
    for (const duckdb::ColumnIndex& index : scan.GetColumnIds()) {
      if (!index.IsVirtualColumn() && !scan.table_filters.filters.contains(index.GetPrimaryIndex()))
        PushRange(scan, index.GetPrimaryIndex());
    }
  });
}

}  // namespace varve::sql

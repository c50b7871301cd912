#include "sql/bind/changed_keys.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/filter/optional_filter.hpp>
#include <duckdb/planner/operator/list.hpp>

#include "embedded/order_key.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {
namespace {

using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// The other side is read twice, which must cost little beside reading the changed table.
constexpr uint64_t kRowsAlwaysRead = 100'000;
constexpr uint64_t kChangedRowsPerRowRead = 4;

bool Scans(LogicalOperator& op, const catalog::Table& table) {
  const TableScanData* data = AsTableScan(op);
  return data != nullptr && data->table.get() == &table;
}

// Null unless `op` only filters and projects the table's rows.
duckdb::LogicalGet* ScanUnder(LogicalOperator& op, const catalog::Table& table) {
  if (op.type == LogicalOperatorType::LOGICAL_FILTER || op.type == LogicalOperatorType::LOGICAL_PROJECTION) {
    return ScanUnder(*op.children[0], table);
  }
  return Scans(op, table) ? &op.Cast<duckdb::LogicalGet>() : nullptr;
}

// For such an `op`: the position in the table of the column whose values `key` has, perhaps as wider integers.
std::optional<size_t> ColumnBehind(LogicalOperator& op, const duckdb::Expression& key) {
  if (key.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
    const auto& cast = key.Cast<duckdb::BoundCastExpression>();
    const bool keeps_values = !cast.try_cast && cast.return_type.IsIntegral() && cast.child->return_type.IsIntegral();
    return keeps_values ? ColumnBehind(op, *cast.child) : std::nullopt;
  }
  if (key.GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF) return std::nullopt;
  if (op.type == LogicalOperatorType::LOGICAL_FILTER) return ColumnBehind(*op.children[0], key);
  const size_t index = key.Cast<duckdb::BoundColumnRefExpression>().binding.column_index;
  if (op.type == LogicalOperatorType::LOGICAL_PROJECTION) return ColumnBehind(*op.children[0], *op.expressions[index]);
  const duckdb::ColumnIndex& column = op.Cast<duckdb::LogicalGet>().GetColumnIds()[index];
  return column.IsVirtualColumn() ? std::nullopt : std::optional(column.GetPrimaryIndex());
}

bool DropsRowsWithoutPartner(duckdb::JoinType type, bool of_left) {
  using enum duckdb::JoinType;
  return type == INNER || type == SEMI || type == RIGHT_SEMI || type == (of_left ? RIGHT : LEFT);
}

bool CanRunAlone(LogicalOperator& side, uint64_t most_rows_read) {
  uint64_t rows = 0;
  bool depends = false;
  ForEachOperator(side, [&](LogicalOperator& op) {
    depends |= op.type == LogicalOperatorType::LOGICAL_DELIM_GET || op.type == LogicalOperatorType::LOGICAL_CTE_REF;
    if (op.children.empty()) rows += std::min<uint64_t>(op.estimated_cardinality, most_rows_read + 1);
  });
  return !depends && rows <= most_rows_read;
}

// Null if the join has none to offer. Otherwise the join has lost its other side.
OperatorPtr TakeKeys(duckdb::Binder& binder, duckdb::LogicalComparisonJoin& join, const catalog::Table& changed,
                     ChangeScan& scan) {
  const bool is_left = ScanUnder(*join.children[0], changed) != nullptr;
  LogicalOperator& own = *join.children[is_left ? 0 : 1];
  OperatorPtr& other = join.children[is_left ? 1 : 0];
  duckdb::LogicalGet* get = ScanUnder(own, changed);
  if (get == nullptr || !DropsRowsWithoutPartner(join.join_type, is_left) ||
      !CanRunAlone(*other, std::max(kRowsAlwaysRead, changed.row_count() / kChangedRowsPerRowRead))) {
    return nullptr;
  }
  Expressions keys;
  for (const duckdb::JoinCondition& condition : join.conditions) {
    const bool null_matches = condition.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM;
    if (!null_matches && condition.comparison != ExpressionType::COMPARE_EQUAL) continue;
    const std::optional<size_t> column = ColumnBehind(own, is_left ? *condition.left : *condition.right);
    if (!column || !embedded::HasOrderKeys(get->returned_types[*column])) continue;
    scan.key_columns.push_back({AsTableScan(*get)->scan.columns(static_cast<int>(*column)).id(), null_matches});
    keys.push_back(duckdb::BoundCastExpression::AddCastToType(binder.context,
                                                              (is_left ? condition.right : condition.left)->Copy(),
                                                              get->returned_types[*column], /*try_cast=*/true));
  }
  if (keys.empty()) return nullptr;
  PutProjectionAbove(other, binder.GenerateTableIndex(), std::move(keys));
  return std::move(other);
}

// Null unless they are of numbers. It is optional, since the join drops the other rows anyway.
duckdb::unique_ptr<duckdb::TableFilter> FilterOf(const catalog::Predicate& ranges, const duckdb::LogicalType& type) {
  auto any = duckdb::make_uniq<duckdb::ConjunctionOrFilter>();
  for (const catalog::Predicate& range : ranges.children) {
    const auto low = embedded::FromOrderKey(range.lower->key, type);
    const auto high = embedded::FromOrderKey(range.upper->key, type);
    if (!low || !high) return nullptr;
    auto both = duckdb::make_uniq<duckdb::ConjunctionAndFilter>();
    both->child_filters.push_back(
        duckdb::make_uniq<duckdb::ConstantFilter>(ExpressionType::COMPARE_GREATERTHANOREQUALTO, *low));
    both->child_filters.push_back(
        duckdb::make_uniq<duckdb::ConstantFilter>(ExpressionType::COMPARE_LESSTHANOREQUALTO, *high));
    any->child_filters.push_back(std::move(both));
  }
  if (any->child_filters.size() == 1)
    return duckdb::make_uniq<duckdb::OptionalFilter>(std::move(any->child_filters[0]));
  return duckdb::make_uniq<duckdb::OptionalFilter>(std::move(any));
}

}  // namespace

void KeepJoinKeys(BoundQuery& query, const catalog::Table& changed, ChangeScan& scan) {
  std::vector<duckdb::LogicalComparisonJoin*> joins;
  size_t scans = 0;
  ForEachOperator(*query.plan, [&](LogicalOperator& op) {
    scans += Scans(op, changed);
    if (op.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN)
      joins.push_back(&op.Cast<duckdb::LogicalComparisonJoin>());
  });
  scan.key_columns.clear();
  // A rewrite may have copied the scan, and the copies meet different keys.
  if (scans != 1) return;
  for (duckdb::LogicalComparisonJoin* join : joins) {
    OperatorPtr keys = TakeKeys(*query.binder, *join, changed, scan);
    if (!keys) continue;
    query.plan = std::move(keys);
    query.plan->ResolveOperatorTypes();
    query.types = query.plan->types;
    query.names.assign(query.types.size(), "key");
    return;
  }
}

void FilterByKeys(LogicalOperator& plan, const catalog::Table& changed, const ChangeScan& scan) {
  ForEachOperator(plan, [&](LogicalOperator& op) {
    if (!Scans(op, changed)) return;
    auto& get = op.Cast<duckdb::LogicalGet>();
    const auto& columns = AsTableScan(op)->scan.columns();
    for (const catalog::Predicate& ranges : scan.keys.children) {
      if (ranges.children.empty() || ranges.children.back().kind == catalog::Predicate::Kind::kIsNull) continue;
      const size_t column =
          std::ranges::find(columns, ranges.children[0].column, &catalog::pb::Column::id) - columns.begin();
      if (auto filter = FilterOf(ranges, get.returned_types[column]))
        get.table_filters.PushFilter(duckdb::ColumnIndex(column), std::move(filter));
    }
  });
}

}  // namespace varve::sql

#include "sql/plans/carried_conditions.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>

#include "sql/logical/column_replacement.h"
#include "sql/logical/open_conditions.h"

namespace varve::sql {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::Expression;
using duckdb::JoinType;
using duckdb::LogicalOperatorType;

// Workers keep a smaller table whole for all queries, which a filter would only hinder.
constexpr uint64_t kRowsWorthFiltering = 250'000;

// A table's column that reaches a join unchanged, in such a way that each value's rows there follow from its own rows.
struct Origin {
  uint64_t table_rows() const { return AsTableScan(**scan)->table->row_count(); }

  OperatorPtr* scan = nullptr;
  duckdb::LogicalOperator* filter = nullptr;  // If there is one right above the scan.
  const Expression* column = nullptr;
  std::vector<const Expression*> conditions;  // The open ones that it has passed.
};

bool PassesRowsOf(const duckdb::LogicalOperator& op, size_t child) {
  if (op.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return op.type == LogicalOperatorType::LOGICAL_FILTER;
  const JoinType type = op.Cast<duckdb::LogicalJoin>().join_type;
  return type == JoinType::INNER || (child == 0 ? type == JoinType::LEFT || type == JoinType::SEMI
                                                : type == JoinType::RIGHT || type == JoinType::RIGHT_SEMI);
}

std::optional<Origin> OriginOf(OperatorPtr& op, const Expression& column) {
  if (column.GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) return std::nullopt;
  const duckdb::ColumnBinding binding = column.Cast<BoundColumnRefExpression>().binding;
  if (!std::ranges::contains(op->GetColumnBindings(), binding)) return std::nullopt;
  if (AsTableScan(*op)) return Origin{.scan = &op, .column = &column};
  if (op->type == LogicalOperatorType::LOGICAL_PROJECTION) {
    return OriginOf(op->children[0], *op->expressions[binding.column_index]);
  }
  if (const auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(op.get())) {
    if (binding.table_index != grouping->group_index || grouping->grouping_sets.size() > 1) return std::nullopt;
    return OriginOf(op->children[0], *grouping->groups[binding.column_index]);
  }
  std::optional<Origin> origin;
  for (size_t child = 0; !origin && child < op->children.size(); ++child) {
    if (PassesRowsOf(*op, child)) origin = OriginOf(op->children[child], column);
  }
  if (!origin || op->type != LogicalOperatorType::LOGICAL_FILTER) return origin;
  if (origin->scan == op->children.data()) origin->filter = op.get();
  for (const ExpressionPtr& term : op->expressions) {
    if (AsOpenUse(*term) && ColumnsUsedBy(*term).at(0) == binding) origin->conditions.push_back(term.get());
  }
  return origin;
}

// Returns whether any was new.
bool Carry(const Origin& from, Origin to, const ShortCuts& short_cuts) {
  if (!short_cuts.Wants("carried_conditions", to.table_rows() >= std::min(from.table_rows(), kRowsWorthFiltering)))
    return false;
  const size_t before = to.conditions.size();
  for (const Expression* condition : from.conditions) {
    if (std::ranges::contains(to.conditions, AsOpenUse(*condition), [](auto* own) { return AsOpenUse(*own); }))
      continue;
    if (to.filter == nullptr) {
      auto filter = duckdb::make_uniq<duckdb::LogicalFilter>();
      filter->SetEstimatedCardinality((*to.scan)->estimated_cardinality);
      to.filter = filter.get();
      PutAbove(*to.scan, std::move(filter));
    }
    ExpressionPtr& copy = to.filter->expressions.emplace_back(condition->Copy());
    ReplaceColumns(copy, [&](duckdb::ColumnBinding) { return to.column->Copy(); });
    to.conditions.push_back(copy.get());
    NoteTaken("carried_conditions");
  }
  return to.conditions.size() > before;
}

bool DropsUnmatchedRowsOf(JoinType type, size_t child) {
  using enum JoinType;
  return type == INNER || type == SEMI || type == RIGHT_SEMI || type == (child == 0 ? RIGHT : LEFT);
}

bool CarryOver(duckdb::LogicalComparisonJoin& join, const ShortCuts& short_cuts) {
  bool any = false;
  for (const duckdb::JoinCondition& keys : join.conditions) {
    if (keys.comparison != duckdb::ExpressionType::COMPARE_EQUAL) continue;
    for (const size_t to : {0, 1}) {
      const std::array sides{OriginOf(join.children[0], *keys.left), OriginOf(join.children[1], *keys.right)};
      if (sides[0] && sides[1] && DropsUnmatchedRowsOf(join.join_type, to))
        any |= Carry(*sides[1 - to], *sides[to], short_cuts);
    }
  }
  return any;
}

}  // namespace

void CarryOverJoins(duckdb::LogicalOperator& plan, const ShortCuts& short_cuts) {
  for (bool any = true; std::exchange(any, false);) {
    ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
      if (op.type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN)
        any |= CarryOver(op.Cast<duckdb::LogicalComparisonJoin>(), short_cuts);
    });
  }
}

}  // namespace varve::sql

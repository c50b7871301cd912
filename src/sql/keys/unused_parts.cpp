#include "sql/keys/unused_parts.h"

#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "sql/logical/join_sides.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;

void AddUses(duckdb::Expression& expression, ColumnUses& uses) {
  if (expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_COLUMN_REF) {
    uses.push_back(&expression.Cast<duckdb::BoundColumnRefExpression>());
  }
  duckdb::ExpressionIterator::EnumerateChildren(expression, [&](duckdb::Expression& part) { AddUses(part, uses); });
}

ColumnUses OwnUses(LogicalOperator& op) {
  ColumnUses uses;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](ExpressionPtr* part) { AddUses(**part, uses); });
  return uses;
}

ColumnUses UsesOf(const Bindings& columns, ColumnUses uses) {
  std::erase_if(uses, [&](const auto* use) { return !std::ranges::contains(columns, use->binding); });
  return uses;
}

// Closes the gaps of the unused columns, but for those that are `kept` anyway.
template <typename Column>
void KeepUsed(duckdb::vector<Column>& columns, const ColumnUses& uses, std::vector<bool> kept) {
  kept.resize(columns.size());
  for (const auto* use : uses) kept[use->binding.column_index] = true;
  std::vector<size_t> places;
  duckdb::vector<Column> left;
  for (size_t i = 0; i < columns.size(); ++i) {
    places.push_back(left.size());
    if (kept[i]) left.push_back(std::move(columns[i]));
  }
  for (auto* use : uses) use->binding.column_index = places[use->binding.column_index];
  columns = std::move(left);
}

void TrimScan(duckdb::LogicalGet& scan, const ColumnUses& uses) {
  auto& columns = scan.GetMutableColumnIds();
  std::vector<bool> filtered;
  for (const duckdb::ColumnIndex& column : columns) {
    filtered.push_back(scan.table_filters.filters.contains(column.GetPrimaryIndex()));
  }
  KeepUsed(columns, uses, std::move(filtered));
  if (columns.empty()) columns.emplace_back(scan.GetAnyColumn());
  scan.projection_ids.clear();
  for (size_t i = 0; i < columns.size() && !scan.table_filters.filters.empty(); ++i) {
    const auto is_this = [i](const auto* use) { return use->binding.column_index == i; };
    if (std::ranges::any_of(uses, is_this)) scan.projection_ids.push_back(i);
  }
}

bool PassesColumnsOn(const LogicalOperator& op) {
  using enum duckdb::LogicalOperatorType;
  return std::ranges::contains(
      std::array{LOGICAL_FILTER, LOGICAL_COMPARISON_JOIN, LOGICAL_ANY_JOIN, LOGICAL_CROSS_PRODUCT, LOGICAL_ORDER_BY,
                 LOGICAL_TOP_N, LOGICAL_LIMIT, LOGICAL_WINDOW, LOGICAL_UNNEST},
      op.type);
}

// Goes down from the top. Without `uses`, all columns of the operator count, in their order.
struct Trimmer {
  void Visit(OperatorPtr& op, const ColumnUses* uses) {
    using enum duckdb::LogicalOperatorType;
    while (uses != nullptr && op->type == LOGICAL_COMPARISON_JOIN && Drop(op, *uses)) dropped_any = true;
    if (uses != nullptr && AsTableScan(*op)) return TrimScan(op->Cast<duckdb::LogicalGet>(), *uses);
    if (uses != nullptr && op->type == LOGICAL_PROJECTION) {
      KeepUsed(op->expressions, *uses, {});
      if (op->expressions.empty()) {
        op->expressions.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BOOLEAN(true)));
      }
    }
    const bool makes_columns = op->type == LOGICAL_PROJECTION || op->type == LOGICAL_AGGREGATE_AND_GROUP_BY;
    for (size_t child = 0; child < op->children.size(); ++child) {
      if (makes_columns) {
        VisitChild(*op, child, {});
      } else if (uses != nullptr && PassesColumnsOn(*op)) {
        VisitChild(*op, child, *uses);
      } else {
        Visit(op->children[child], nullptr);
      }
    }
  }

  void VisitChild(LogicalOperator& op, size_t child, const ColumnUses& above) {
    const Bindings before = op.children[child]->GetColumnBindings();
    const ColumnUses passed_on = UsesOf(before, above);
    ColumnUses uses = UsesOf(before, OwnUses(op));
    uses.append_range(passed_on);
    Visit(op.children[child], &uses);
    auto* shown = ProjectionMap(op, child);
    if (shown == nullptr || shown->empty()) return;
    shown->clear();
    for (const auto [position, column] : std::views::enumerate(op.children[child]->GetColumnBindings())) {
      if (std::ranges::contains(passed_on, column, &duckdb::BoundColumnRefExpression::binding))
        shown->push_back(position);
    }
  }

  bool Drop(OperatorPtr& op, const ColumnUses& uses) const {
    const std::optional<size_t> side =
        judge(op->Cast<duckdb::LogicalComparisonJoin>(),
              {UsesOf(op->children[0]->GetColumnBindings(), uses), UsesOf(op->children[1]->GetColumnBindings(), uses)});
    if (side) op = OperatorPtr(std::move(op->children[*side]));
    return side.has_value();
  }

  const JoinJudge& judge;
  bool dropped_any = false;
};

}  // namespace

// A join can often go only once those within its side have gone.
void DropUnusedParts(OperatorPtr& plan, const JoinJudge& judge) {
  for (Trimmer trimmer{judge, true}; std::exchange(trimmer.dropped_any, false);) trimmer.Visit(plan, nullptr);
  plan->ResolveOperatorTypes();
}

}  // namespace varve::sql

#include "sql/kernels/shortlist.h"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <ranges>

#include "sql/logical/column_replacement.h"

namespace varve::sql::kernels {
namespace {

using duckdb::LogicalOperatorType;
// The columns that follow from the aggregates alone.
using Columns = duckdb::column_binding_map_t<ExpressionPtr>;

// Inlining many projections can make expressions exponentially larger.
constexpr size_t kMaxSteps = 4;

// Null unless it reads some of `columns` and nothing else.
ExpressionPtr Inline(const duckdb::Expression& expression, const Columns& columns) {
  const Bindings used = ColumnsUsedBy(expression);
  const auto is_known = [&](duckdb::ColumnBinding column) { return columns.contains(column); };
  if (used.empty() || expression.IsVolatile() || !std::ranges::all_of(used, is_known)) return nullptr;
  ExpressionPtr copy = expression.Copy();
  ReplaceColumns(copy, [&](duckdb::ColumnBinding column) { return columns.at(column)->Copy(); });
  return copy;
}

void AddCondition(ExpressionPtr& all, ExpressionPtr condition) {
  if (all) {
    condition = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(duckdb::ExpressionType::CONJUNCTION_AND,
                                                                      std::move(all), std::move(condition));
  }
  all = std::move(condition);
}

}  // namespace

Shortlist FindShortlist(std::span<duckdb::LogicalOperator* const> path) {
  Shortlist shortlist;
  if (path.back()->type != LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return shortlist;
  Columns columns;
  const auto& aggregate = path.back()->Cast<duckdb::LogicalAggregate>();
  for (const auto [position, call] : std::views::enumerate(aggregate.expressions)) {
    columns[{aggregate.aggregate_index, static_cast<duckdb::idx_t>(position)}] =
        duckdb::make_uniq<duckdb::BoundReferenceExpression>(call->return_type, position);
  }
  const duckdb::LogicalOperator* below = path.back();
  for (duckdb::LogicalOperator* op : path | std::views::reverse | std::views::drop(1) | std::views::take(kMaxSteps)) {
    if (op->children.size() != 1 || op->children[0].get() != std::exchange(below, op)) break;
    if (op->type == LogicalOperatorType::LOGICAL_FILTER) {
      for (const ExpressionPtr& filter : op->expressions) {
        ExpressionPtr condition = Inline(*filter, columns);
        if (!condition) return shortlist;
        AddCondition(shortlist.having, std::move(condition));
      }
    } else if (op->type == LogicalOperatorType::LOGICAL_PROJECTION) {
      Columns projected;
      for (const auto [binding, column] : std::views::zip(op->GetColumnBindings(), op->expressions)) {
        if (ExpressionPtr known = Inline(*column, columns)) projected[binding] = std::move(known);
      }
      columns = std::move(projected);
    } else {
      if (op->type != LogicalOperatorType::LOGICAL_TOP_N) break;
      const duckdb::BoundOrderByNode& first = op->Cast<duckdb::LogicalTopN>().orders[0];
      shortlist.rank = Inline(*first.expression, columns);
      shortlist.descends = first.type == duckdb::OrderType::DESCENDING;
      shortlist.nulls_first = first.null_order == duckdb::OrderByNullType::NULLS_FIRST;
      shortlist.has_one_key = op->Cast<duckdb::LogicalTopN>().orders.size() == 1;
      shortlist.leaders = RowsUpToLimit(*op).value_or(0);
      break;
    }
  }
  return shortlist;
}

}  // namespace varve::sql::kernels

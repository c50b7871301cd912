#include "sql/split/early_look_ups.h"

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>
#include <ranges>

#include "sql/split/look_ups.h"
#include "sql/split/small_sides.h"

namespace varve::sql {
namespace {

using duckdb::JoinType;
using duckdb::LogicalComparisonJoin;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// A table counts as small beside one that has this many times its rows.
constexpr uint64_t kLeastRatio = 8;

// Null unless `op` is an inner or left join that gives the same result wherever it stands in its chain.
LogicalComparisonJoin* AsMovableJoin(LogicalOperator& op) {
  if (op.type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN || op.HasProjectionMap()) return nullptr;
  auto& join = op.Cast<LogicalComparisonJoin>();
  const auto is_volatile = [](const auto& test) { return test.left->IsVolatile() || test.right->IsVolatile(); };
  const bool is_plain = !join.predicate && std::ranges::none_of(join.conditions, is_volatile);
  return is_plain && (join.join_type == JoinType::INNER || join.join_type == JoinType::LEFT) ? &join : nullptr;
}

Bindings KeyColumnsOf(const LogicalComparisonJoin& join) {
  Bindings columns;
  for (const duckdb::JoinCondition& condition : join.conditions) columns.append_range(ColumnsUsedBy(*condition.left));
  return columns;
}

bool Supplies(LogicalOperator& join, const Bindings& columns) {
  const Bindings own = join.children[1]->GetColumnBindings();
  return std::ranges::find_first_of(columns, own) != columns.end();
}

// It looks down the chain from `top` for the lowest large left join that `top` may pass. An inner join stops it, since
// the keys of `top` could raise an error on the rows that it drops.
void Sink(OperatorPtr& top, const ShortCuts& short_cuts) {
  const Bindings keys = KeyColumnsOf(top->Cast<LogicalComparisonJoin>());
  const uint64_t least_rows = std::max(kMostSmallRows, kLeastRatio * RowsOfLargestTable(*top->children[1]));
  LogicalOperator* passed = nullptr;
  for (auto* join = AsMovableJoin(*top->children[0]);
       join != nullptr && join->join_type == JoinType::LEFT && !Supplies(*join, keys);
       join = AsMovableJoin(*join->children[0])) {
    if (short_cuts.Wants("early_look_ups", RowsOfLargestTable(*join->children[1]) > least_rows)) passed = join;
  }
  if (passed == nullptr) return;
  NoteTaken("early_look_ups");
  OperatorPtr moved = std::move(top);
  top = std::move(moved->children[0]);
  moved->children[0] = std::move(passed->children[0]);
  passed->children[0] = std::move(moved);
}

// A filter above `op` reads the columns `tested`, or looks up by them what it reads.
void Visit(OperatorPtr& op, Bindings tested, const ShortCuts& short_cuts) {
  LogicalComparisonJoin* join = AsMovableJoin(*op);
  const bool filters = join != nullptr && Supplies(*join, tested);
  if (filters) {
    tested.append_range(KeyColumnsOf(*join));
  } else if (op->type == LogicalOperatorType::LOGICAL_FILTER) {
    for (const ExpressionPtr& condition : op->expressions) tested.append_range(ColumnsUsedBy(*condition));
  } else if (op->type == LogicalOperatorType::LOGICAL_PROJECTION) {
    const Bindings above = std::exchange(tested, {});
    for (const auto [column, expression] : std::views::zip(op->GetColumnBindings(), op->expressions)) {
      if (std::ranges::contains(above, column)) tested.append_range(ColumnsUsedBy(*expression));
    }
  } else if (join == nullptr) {
    tested.clear();
  }
  // The lower joins move first, since the higher ones may look up by their columns.
  for (OperatorPtr& child : op->children) Visit(child, tested, short_cuts);
  if (filters) Sink(op, short_cuts);
}

}  // namespace

void FilterBeforeLargeJoins(OperatorPtr& plan, const ShortCuts& short_cuts) { Visit(plan, {}, short_cuts); }

}  // namespace varve::sql

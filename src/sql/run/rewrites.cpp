#include "sql/run/rewrites.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/logical_operator_deep_copy.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <map>

#include "sql/dialect/numbers/names.h"
#include "sql/logical/column_replacement.h"
#include "sql/logical/statement_short_cuts.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// A table is a dimension beside one with so many times its rows.
constexpr uint64_t kRowsPerDimensionRow = 4;
// Of all copies of a subplan together.
constexpr size_t kMostScans = 32;

// What it takes to run a subplan that only scans, filters and looks up.
struct Work {
  void Add(const Work& other) {
    scans += other.scans;
    largest_table = std::max(largest_table, other.largest_table);
  }

  size_t scans = 0;
  uint64_t largest_table = 0;
};

bool MayBeCopied(LogicalOperator& op) {
  bool may = true;
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(
      op, [&](ExpressionPtr* expression) { may = may && !(*expression)->IsVolatile(); });
  return may;
}

bool ReadsAny(const Expression& expression, const Bindings& columns) {
  return std::ranges::any_of(ColumnsUsedBy(expression),
                             [&](auto used) { return std::ranges::contains(columns, used); });
}

// Whether it is NULL where all of `columns` are.
bool IsNullWith(const Expression& expression, const Bindings& columns) {
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_COLUMN_REF) return ReadsAny(expression, columns);
  if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
    return !expression.return_type.IsNested() &&
           IsNullWith(*expression.Cast<duckdb::BoundCastExpression>().child, columns);
  }
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) return false;
  const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
  constexpr std::array kArithmetic{"+",
                                   "-",
                                   "*",
                                   "/",
                                   "//",
                                   dialect::kCheckedDivide,
                                   dialect::kCheckedIntegerDivide,
                                   dialect::kNumericMultiply,
                                   dialect::kNumericDivide};
  return call.return_type.IsNumeric() && std::ranges::contains(kArithmetic, call.function.name) &&
         std::ranges::any_of(call.children, [&](const ExpressionPtr& child) { return IsNullWith(*child, columns); });
}

bool IgnoresRowsWithout(const Expression& aggregate, const Bindings& columns) {
  const auto& call = aggregate.Cast<duckdb::BoundAggregateExpression>();
  return std::ranges::contains(std::array{"count", "sum", "avg", dialect::kNumericAverage, "min", "max"},
                               call.function.name) &&
         call.children.size() == 1 && IsNullWith(*call.children[0], columns);
}

class Rewriter {
 public:
  explicit Rewriter(duckdb::Binder& binder) : binder_(binder), short_cuts_(ShortCutsOf(binder.context)) {}

  void Visit(OperatorPtr& op) {
    for (OperatorPtr& child : op->children) {
      Visit(child);
      if (op->type == LogicalOperatorType::LOGICAL_MATERIALIZED_CTE && &child == &op->children.front()) {
        InlineIfCheap(op->Cast<duckdb::LogicalMaterializedCTE>());
      }
    }
    if (op->type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY)
      PadInsteadOfOuterJoin(op->Cast<duckdb::LogicalAggregate>());
  }

 private:
  bool Afford(size_t scans) {
    scans_ += scans;
    return scans_ <= kMostScans;
  }

  // Empty if it does more, or might give other rows a second time.
  std::optional<Work> WorkOf(LogicalOperator& op) const {
    using enum LogicalOperatorType;
    if (!MayBeCopied(op)) return std::nullopt;
    if (const TableScanData* data = AsTableScan(op)) {
      return data->table ? std::optional(Work{1, data->table->row_count()}) : std::nullopt;
    }
    if (op.type == LOGICAL_CTE_REF) {
      const auto known = inlined_.find(op.Cast<duckdb::LogicalCTERef>().cte_index);
      return known != inlined_.end() ? std::optional(known->second) : std::nullopt;
    }
    const bool is_series =
        op.type == LOGICAL_GET && op.children.empty() &&
        std::ranges::contains(std::array{"range", "generate_series"}, op.Cast<duckdb::LogicalGet>().function.name);
    const bool is_join = op.type == LOGICAL_COMPARISON_JOIN;
    const bool is_plain =
        std::ranges::contains(
            std::array{LOGICAL_PROJECTION, LOGICAL_FILTER, LOGICAL_EXPRESSION_GET, LOGICAL_DUMMY_SCAN}, op.type) ||
        (op.type == LOGICAL_UNION && op.Cast<duckdb::LogicalSetOperation>().setop_all);
    if (!is_series && !is_join && !is_plain) return std::nullopt;
    Work all;
    for (OperatorPtr& child : op.children) {
      const std::optional<Work> part = WorkOf(*child);
      if (!part) return std::nullopt;
      const auto [smaller, larger] = std::minmax(all.largest_table, part->largest_table);
      if (is_join && smaller * kRowsPerDimensionRow > larger && !short_cuts_.Forces("inlined_with"))
        return std::nullopt;
      all.Add(*part);
    }
    return all;
  }

  // Otherwise all its rows and columns would be shuffled, once, for readers that each want a few.
  void InlineIfCheap(duckdb::LogicalMaterializedCTE& table) {
    if (!short_cuts_.Allows("inlined_with")) return;
    const std::optional<Work> work = WorkOf(*table.children[0]);
    if (!work || work->scans == 0 || table.materialize != duckdb::CTEMaterialize::CTE_MATERIALIZE_DEFAULT) return;
    size_t readers = 0;
    ForEachOperator(*table.children[1], [&](LogicalOperator& op) {
      readers += op.type == LogicalOperatorType::LOGICAL_CTE_REF &&
                 op.Cast<duckdb::LogicalCTERef>().cte_index == table.table_index;
    });
    if (readers > 1 && !Afford(readers * work->scans)) return;
    table.materialize = duckdb::CTEMaterialize::CTE_MATERIALIZE_NEVER;
    inlined_[table.table_index] = *work;
    NoteTaken("inlined_with");
  }

  // `dimension LEFT JOIN facts` would shuffle the facts to learn which rows have no partner. Aggregates that pass over
  // the facts' NULLs cannot tell if every row of the dimension is padded with those, beside an inner join.
  void PadInsteadOfOuterJoin(duckdb::LogicalAggregate& aggregate) {
    LogicalOperator* filter =
        aggregate.children[0]->type == LogicalOperatorType::LOGICAL_FILTER ? aggregate.children[0].get() : nullptr;
    OperatorPtr& place = (filter != nullptr ? *filter : aggregate).children[0];
    if (place->type != LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
    auto& join = place->Cast<duckdb::LogicalComparisonJoin>();
    if (join.join_type != duckdb::JoinType::LEFT || join.predicate || !MayBeCopied(join) || !MayBeCopied(aggregate))
      return;
    const std::optional<Work> kept = WorkOf(*join.children[0]);
    const std::optional<Work> facts = WorkOf(*join.children[1]);
    if (!kept || !facts ||
        !short_cuts_.Wants("padded_outer_joins", kept->largest_table * kRowsPerDimensionRow < facts->largest_table))
      return;
    const Bindings optional = join.children[1]->GetColumnBindings();
    const auto reads_facts = [&](const ExpressionPtr& expression) { return ReadsAny(*expression, optional); };
    const auto ignores_padding = [&](const ExpressionPtr& call) { return IgnoresRowsWithout(*call, optional); };
    if (std::ranges::any_of(aggregate.groups, reads_facts) ||
        !std::ranges::all_of(aggregate.expressions, ignores_padding) ||
        (filter != nullptr && (!MayBeCopied(*filter) || std::ranges::any_of(filter->expressions, reads_facts))) ||
        !Afford(kept->scans)) {
      return;
    }

    NoteTaken("padded_outer_joins");
    OperatorPtr padded = duckdb::LogicalOperatorDeepCopy(binder_, nullptr).DeepCopy(join.children[0]);
    const Bindings before = join.GetColumnBindings();
    Expressions padded_columns = ColumnsOf(*padded);
    for (const ExpressionPtr& column : ColumnsOf(*join.children[1])) {
      padded_columns.push_back(duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(column->return_type)));
    }
    PutProjectionAbove(padded, binder_.GenerateTableIndex(), std::move(padded_columns));
    join.join_type = duckdb::JoinType::INNER;
    PutProjectionAbove(place, binder_.GenerateTableIndex(), ColumnsOf(join));
    place =
        duckdb::make_uniq<duckdb::LogicalSetOperation>(binder_.GenerateTableIndex(), before.size(), std::move(place),
                                                       std::move(padded), LogicalOperatorType::LOGICAL_UNION, true);
    const Expressions after = ColumnsOf(*place);
    const auto rebind = [&](ExpressionPtr* expression) {
      ReplaceColumns(*expression,
                     [&](auto column) { return after.at(std::ranges::find(before, column) - before.begin())->Copy(); });
    };
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(aggregate, rebind);
    if (filter != nullptr) duckdb::LogicalOperatorVisitor::EnumerateExpressions(*filter, rebind);
  }

  duckdb::Binder& binder_;
  const ShortCuts short_cuts_;
  std::map<duckdb::idx_t, Work> inlined_;
  size_t scans_ = 0;  // Of the copies so far.
};

}  // namespace

void RewriteForScans(duckdb::Binder& binder, OperatorPtr& plan) { Rewriter(binder).Visit(plan); }

}  // namespace varve::sql

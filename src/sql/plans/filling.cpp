#include "sql/plans/filling.h"

#include <duckdb/optimizer/filter_combiner.hpp>
#include <duckdb/optimizer/join_order/relation_statistics_helper.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "sql/dialect/times/midnights.h"
#include "sql/logical/column_replacement.h"

namespace varve::sql {
namespace {

using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

// x IN (a, b) becomes x = a OR x = b.
void SpellOutList(ExpressionPtr& form) {
  const bool is_in = form->GetExpressionType() == ExpressionType::COMPARE_IN;
  if (!is_in && form->GetExpressionType() != ExpressionType::COMPARE_NOT_IN) return;
  Expressions& parts = form->Cast<duckdb::BoundOperatorExpression>().children;
  auto choices = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(is_in ? ExpressionType::CONJUNCTION_OR
                                                                             : ExpressionType::CONJUNCTION_AND);
  for (ExpressionPtr& value : parts | std::views::drop(1)) {
    choices->children.push_back(duckdb::make_uniq<duckdb::BoundComparisonExpression>(
        is_in ? ExpressionType::COMPARE_EQUAL : ExpressionType::COMPARE_NOTEQUAL, parts[0]->Copy(), std::move(value)));
  }
  form = choices->children.size() == 1 ? std::move(choices->children[0]) : ExpressionPtr(std::move(choices));
}

// Parents name the filter's columns by position, so the scan must give just those.
void DropEmptyFilter(OperatorPtr& op) {
  auto& scan = op->children[0]->Cast<duckdb::LogicalGet>();
  const Bindings bindings = op->GetColumnBindings();
  scan.projection_ids.clear();
  for (const duckdb::ColumnBinding& binding : bindings) scan.projection_ids.push_back(binding.column_index);
  op = OperatorPtr(std::move(op->children[0]));
}

// The commonest case of what a FilterCombiner does, at a tenth of the cost.
bool PushDownComparison(const duckdb::Expression& term, duckdb::LogicalGet& scan) {
  const auto* sides = dynamic_cast<const duckdb::BoundComparisonExpression*>(&term);
  if (sides == nullptr || sides->left->GetExpressionType() != ExpressionType::BOUND_COLUMN_REF ||
      sides->right->GetExpressionType() != ExpressionType::VALUE_CONSTANT) {
    return false;
  }
  const duckdb::LogicalType& type = sides->left->return_type;
  const duckdb::ColumnIndex& column = scan.GetColumnIds()[ColumnsUsedBy(term)[0].column_index];
  if (column.IsVirtualColumn() ||
      !(type.IsIntegral() || type == duckdb::LogicalType::DATE || type == duckdb::LogicalType::VARCHAR))
    return false;
  const duckdb::Value& value = sides->right->Cast<duckdb::BoundConstantExpression>().value;
  scan.table_filters.PushFilter(column, duckdb::make_uniq<duckdb::ConstantFilter>(term.GetExpressionType(), value));
  return true;
}

// As the optimiser would, but without the statistics of the columns that have no filter.
duckdb::idx_t EstimateRows(duckdb::ClientContext& connection, duckdb::LogicalGet& scan) {
  using Estimator = duckdb::RelationStatisticsHelper;
  const duckdb::idx_t all = AsTableScan(scan)->scan.estimated_rows();
  duckdb::idx_t rows = all;
  bool is_filtered = false;
  for (const auto& [column, filter] : scan.table_filters.filters) {
    is_filtered |= filter->filter_type != duckdb::TableFilterType::OPTIONAL_FILTER;
    const auto statistics = scan.function.statistics(connection, scan.bind_data.get(), column);
    if (statistics) rows = std::min(rows, Estimator::InspectTableFilter(all, column, *filter, *statistics));
  }
  if (rows < all || !is_filtered) return rows;
  return static_cast<duckdb::idx_t>(std::ceil(static_cast<double>(all) * Estimator::DEFAULT_SELECTIVITY));
}

void Scale(LogicalOperator& op, double factor) {
  if (!op.has_estimated_cardinality || factor >= 1) return;
  const double rows = static_cast<double>(op.estimated_cardinality) * factor;
  op.SetEstimatedCardinality(std::max<duckdb::idx_t>(static_cast<duckdb::idx_t>(rows), 1));
}

// Groups are no more than their rows. Returns the factor by which that has changed their estimate.
double CapGroups(LogicalOperator& op) {
  const LogicalOperator& rows = *op.children[0];
  if (!op.has_estimated_cardinality || !rows.has_estimated_cardinality ||
      op.estimated_cardinality <= rows.estimated_cardinality)
    return 1;
  const double factor = static_cast<double>(rows.estimated_cardinality) / static_cast<double>(op.estimated_cardinality);
  Scale(op, factor);
  return factor;
}

class Filler {
 public:
  Filler(duckdb::ClientContext& connection, std::span<const OpenUse> uses, std::span<const ConditionForm> forms)
      : connection_(connection), uses_(uses), forms_(forms) {}

  // Returns the factor by which the estimate of its rows has changed.
  double Fill(OperatorPtr& op) {
    if (op->type == LogicalOperatorType::LOGICAL_FILTER && AsTableScan(*op->children[0])) return FillAboveScan(op);
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(*op, [&](ExpressionPtr* root) { Fill(*root); });
    double factor = 1;
    for (OperatorPtr& child : op->children) factor *= Fill(child);
    if (op->type == LogicalOperatorType::LOGICAL_DISTINCT ||
        op->type == LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY)
      return factor < 1 ? CapGroups(*op) : 1;
    const bool shrinks_alike = op->type == LogicalOperatorType::LOGICAL_PROJECTION ||
                               op->type == LogicalOperatorType::LOGICAL_FILTER ||
                               op->type == LogicalOperatorType::LOGICAL_COMPARISON_JOIN;
    if (!shrinks_alike) return 1;
    Scale(*op, factor);
    return factor;
  }

 private:
  ExpressionPtr FormOf(const duckdb::Expression& call, const OpenUse& use) const {
    ExpressionPtr form = forms_[std::ranges::find(uses_, use) - uses_.begin()]->Copy();
    const duckdb::Expression& column = *call.Cast<duckdb::BoundFunctionExpression>().children[0];
    ReplaceColumns(form, [&](duckdb::ColumnBinding) { return column.Copy(); });
    if (column.GetExpressionType() == ExpressionType::BOUND_COLUMN_REF) return form;
    // A condition on a cast or a truncated time may come down to one on the column, which prunes.
    duckdb::LogicalProjection holder(0, ListOf(std::move(form)));
    dialect::CompareMidnightsLocally(connection_, holder);
    duckdb::Optimizer(*duckdb::Binder::CreateBinder(connection_), connection_).rewriter.VisitOperator(holder);
    return std::move(holder.expressions[0]);
  }

  // Returns whether it had an open condition.
  bool Fill(ExpressionPtr& expression) {
    if (const std::optional<OpenUse> use = AsOpenUse(*expression)) {
      expression = FormOf(*expression, *use);
      SpellOutList(expression);
      return true;
    }
    bool had_any = false;
    duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& part) { had_any |= Fill(part); });
    return had_any;
  }

  // Adds to `left` what the scan cannot test.
  void PushDown(ExpressionPtr term, duckdb::LogicalGet& scan, Expressions& left) const {
    Expressions parts = ListOf(std::move(term));
    duckdb::LogicalFilter::SplitPredicates(parts);
    for (ExpressionPtr& part : parts) {
      if (PushDownComparison(*part, scan)) continue;
      duckdb::FilterCombiner combiner(connection_);
      if (combiner.AddFilter(part->Copy()) == duckdb::FilterResult::UNSATISFIABLE) {
        left.push_back(std::move(part));
        continue;
      }
      duckdb::vector<duckdb::FilterPushdownResult> outcomes;
      for (auto& [column, filter] : combiner.GenerateTableScanFilters(scan.GetColumnIds(), outcomes).filters) {
        scan.table_filters.PushFilter(duckdb::ColumnIndex(column), std::move(filter));
      }
      combiner.GenerateFilters([&](ExpressionPtr rest) { SpellOutList(left.emplace_back(std::move(rest))); });
    }
  }

  double FillAboveScan(OperatorPtr& filter) {
    auto& scan = filter->children[0]->Cast<duckdb::LogicalGet>();
    Expressions guards;  // They come first, since they cannot fail and may guard a term that can.
    Expressions others;
    bool had_any = false;
    for (ExpressionPtr& term : std::exchange(filter->expressions, {})) {
      if (const std::optional<OpenUse> use = AsOpenUse(*term)) {
        const ExpressionPtr& operand = term->Cast<duckdb::BoundFunctionExpression>().children[0];
        PushDown(FormOf(*term, *use), scan,
                 operand->GetExpressionType() == ExpressionType::BOUND_COLUMN_REF ? guards : others);
        had_any = true;
      } else if (Fill(term) && term->GetExpressionType() == ExpressionType::CONJUNCTION_OR) {
        PushDown(std::move(term), scan, others);
      } else {
        others.push_back(std::move(term));
      }
    }
    filter->expressions = std::move(guards);
    filter->expressions.append_range(others | std::views::as_rvalue);
    if (!had_any) return 1;

    const auto guessed = static_cast<double>(filter->has_estimated_cardinality ? filter->estimated_cardinality : 0);
    scan.SetEstimatedCardinality(EstimateRows(connection_, scan));
    const auto rows = static_cast<double>(scan.estimated_cardinality);
    const double factor = rows < guessed ? rows / guessed : 1;
    Scale(*filter, factor);
    if (filter->expressions.empty()) DropEmptyFilter(filter);
    return factor;
  }

  duckdb::ClientContext& connection_;
  const std::span<const OpenUse> uses_;
  const std::span<const ConditionForm> forms_;
};

}  // namespace

void FillConditions(duckdb::ClientContext& connection, OperatorPtr& plan, std::span<const OpenUse> uses,
                    std::span<const ConditionForm> forms) {
  if (!uses.empty()) Filler(connection, uses, forms).Fill(plan);
}

}  // namespace varve::sql

#include "sql/run/lateral_unnest.h"

#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <algorithm>
#include <ranges>

namespace varve::sql {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::LogicalComparisonJoin;
using duckdb::LogicalOperator;
using duckdb::make_uniq;
using enum duckdb::LogicalOperatorType;
// From the top down.
using Steps = std::vector<OperatorPtr*>;

bool IsUnnestFunction(LogicalOperator& op) {
  const auto* function = dynamic_cast<duckdb::LogicalGet*>(&op);
  return function && function->function.name == "unnest" && op.children.size() == 1 &&
         !function->ordinality_idx.IsValid() && function->GetColumnIds().size() <= 1;
}

// Empty unless they unnest the outer row's values, and do nothing that looks at several rows.
Steps StepsToOuterValues(OperatorPtr& top) {
  Steps steps{&top};
  bool unnests = false;
  for (LogicalOperator* op = top.get(); op->type != LOGICAL_DELIM_GET; op = steps.back()->get()) {
    const bool is_unnest = op->type == LOGICAL_UNNEST || IsUnnestFunction(*op);
    const bool adds_nothing = op->type == LOGICAL_CROSS_PRODUCT && op->children[0]->type == LOGICAL_DUMMY_SCAN;
    if (!is_unnest && !adds_nothing && op->type != LOGICAL_PROJECTION && op->type != LOGICAL_FILTER) return {};
    unnests = unnests || is_unnest;
    steps.push_back(&op->children.back());
  }
  return unnests ? steps : Steps();
}

// Whether it only pairs a row with what came of that row's values.
bool ReunitesRow(const LogicalComparisonJoin& join, const Steps& steps, const duckdb::JoinCondition& condition) {
  const auto* column = dynamic_cast<const BoundColumnRefExpression*>(condition.right.get());
  for (const OperatorPtr* step : steps) {
    const auto* projection = dynamic_cast<duckdb::LogicalProjection*>(step->get());
    if (!column || !projection || projection->table_index != column->binding.table_index) continue;
    column = dynamic_cast<const BoundColumnRefExpression*>(projection->expressions[column->binding.column_index].get());
  }
  return condition.comparison == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM && column &&
         column->binding.table_index == (*steps.back())->Cast<duckdb::LogicalDelimGet>().table_index &&
         condition.left->Equals(*join.duplicate_eliminated_columns[column->binding.column_index]);
}

// DuckDB numbers the outer rows if it cannot join on their values.
void DropRowNumbers(LogicalComparisonJoin& join) {
  OperatorPtr& outer = join.children[0];
  if (outer->type != LOGICAL_WINDOW || outer->expressions.size() != 1 ||
      !join.duplicate_eliminated_columns[0]->Equals(*ColumnsOf(*outer).back())) {
    return;
  }
  join.duplicate_eliminated_columns[0] = make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(0));
  outer = std::move(outer->children[0]);
}

// Unlike the function, the operator passes on all columns, and can run on workers.
void UseUnnestOperator(OperatorPtr& function) {
  const auto& call = function->Cast<duckdb::LogicalGet>();
  auto element = make_uniq<duckdb::BoundUnnestExpression>(call.returned_types[0]);
  element->child = std::move(ColumnsOf(*function->children[0])[0]);
  auto unnest = make_uniq<duckdb::LogicalUnnest>(call.table_index);
  unnest->expressions.push_back(std::move(element));
  unnest->children = std::move(function->children);
  function = std::move(unnest);
}

void Visit(OperatorPtr& root, OperatorPtr& op) {
  for (OperatorPtr& child : op->children) Visit(root, child);
  if (op->type != LOGICAL_DELIM_JOIN) return;
  auto& join = op->Cast<LogicalComparisonJoin>();
  const Steps steps = StepsToOuterValues(join.children[1]);
  if (join.join_type != duckdb::JoinType::INNER || join.predicate || steps.empty() ||
      !std::ranges::all_of(join.conditions, std::bind_front(ReunitesRow, std::cref(join), steps))) {
    return;
  }
  DropRowNumbers(join);
  const Bindings before = join.children[0]->GetColumnBindings();
  Expressions carried = ColumnsOf(*join.children[0]);
  const duckdb::idx_t values = (*steps.back())->Cast<duckdb::LogicalDelimGet>().table_index;
  *steps.back() = std::move(join.children[0]);
  PutProjectionAbove(*steps.back(), values, std::move(join.duplicate_eliminated_columns));
  for (OperatorPtr* step : steps | std::views::reverse) {
    if (IsUnnestFunction(**step)) UseUnnestOperator(*step);
    if ((*step)->type != LOGICAL_PROJECTION) continue;
    auto& projection = (*step)->Cast<duckdb::LogicalProjection>();
    for (const ExpressionPtr& column : carried) {
      projection.expressions.push_back(column->Copy());
      column->Cast<BoundColumnRefExpression>().binding = {projection.table_index, projection.expressions.size() - 1};
    }
  }
  op = std::move(join.children[1]);
  duckdb::ColumnBindingReplacer above;
  for (const auto& [old, column] : std::views::zip(before, carried)) {
    above.replacement_bindings.emplace_back(old, column->Cast<BoundColumnRefExpression>().binding);
  }
  above.stop_operator = op.get();
  above.VisitOperator(*root);
  root->ResolveOperatorTypes();
}

}  // namespace

void UnnestInPlace(OperatorPtr& plan) { Visit(plan, plan); }

}  // namespace varve::sql

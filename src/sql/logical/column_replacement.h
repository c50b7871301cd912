#pragma once

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Puts `replacement(binding)` in the place of each reference to a column.
void ReplaceColumns(ExpressionPtr& expression, const auto& replacement) {
  if (expression->GetExpressionClass() == duckdb::ExpressionClass::BOUND_COLUMN_REF) {
    expression = replacement(expression->Cast<duckdb::BoundColumnRefExpression>().binding);
    return;
  }
  duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                [&](ExpressionPtr& child) { ReplaceColumns(child, replacement); });
}

}  // namespace varve::sql

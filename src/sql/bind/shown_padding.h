#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include "sql/bind/known_shapes.h"

namespace varve::sql {

// Gives a char its trailing spaces back where they show. A char(n) is padded to its length. A bpchar is computed once
// more from padded operands, in a further column of each operator that it comes through.
class ShownPadding {
 public:
  explicit ShownPadding(KnownShapes& known) : known_(known), connection_(known.binder.context) {}

  // One of the operator's char columns with its padding.
  ExpressionPtr Shown(duckdb::LogicalOperator& op, duckdb::ColumnBinding column);
  // An expression of `op`, with its padding if it is a char.
  ExpressionPtr Padded(duckdb::LogicalOperator& op, ExpressionPtr text);
  void Pad(duckdb::LogicalOperator& op, ExpressionPtr& text);

 private:
  static duckdb::LogicalOperator* InputWith(duckdb::LogicalOperator& op, duckdb::ColumnBinding column);
  ExpressionPtr CarryPadding(duckdb::LogicalOperator& op, duckdb::ColumnBinding column);
  void AppendShown(OperatorPtr& rows, size_t place);
  ExpressionPtr PaddedExtreme(duckdb::LogicalOperator& op, duckdb::BoundAggregateExpression& call);
  ExpressionPtr PaddedCopy(duckdb::LogicalOperator& op, const duckdb::Expression& text);

  KnownShapes& known_;
  duckdb::ClientContext& connection_;
  duckdb::column_binding_map_t<ExpressionPtr> shown_;
};

// Throws 0A000.
[[noreturn]] void RefusePadding();

// Gives a reference to it, once it is the last of an operator's columns.
ExpressionPtr AddTextColumn(Expressions& columns, duckdb::idx_t table, ExpressionPtr text);

}  // namespace varve::sql

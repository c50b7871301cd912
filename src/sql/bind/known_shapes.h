#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>

#include <map>

#include "sql/bind/text_routes.h"
#include "sql/bind/text_shape.h"
#include "sql/dialect/added_columns/passed_columns.h"

namespace varve::sql {

// What the walk over a bound plan has found out so far about the types of its texts.
struct KnownShapes {
  KnownShapes(duckdb::Binder& of_plan, duckdb::LogicalOperator& plan) : binder(of_plan), passed_columns(plan) {}

  // An array or a row must have been through MindSpaces.
  TextShape ShapeOf(duckdb::Expression& value) const;
  Shapes ShapesOf(const Operands& operands) const;
  // Empty if no column has a length.
  Shapes ShapesOf(duckdb::LogicalOperator& op);
  embedded::TextLength LengthOf(duckdb::Expression& value) const;
  // Whether the length that all its values have is also part of its type in PostgreSQL.
  bool Declares(duckdb::Expression& text, embedded::TextLength length) const;
  embedded::TextLength LengthGivenBy(const duckdb::BoundFunctionExpression& fit) const;
  // Puts one above it, whose columns have the same shapes.
  void AddProjection(OperatorPtr& op);

  duckdb::Binder& binder;
  // Whoever adds a column to an operator tells it at once.
  dialect::PassedColumns passed_columns;
  duckdb::column_binding_map_t<TextShape> columns;
  duckdb::column_binding_map_t<TextShape> literals;
  std::map<duckdb::idx_t, duckdb::LogicalCTE*> with_queries;
  // Of the arrays, rows and unnests in the operator being visited.
  std::map<const duckdb::Expression*, TextShape> nested;
  Shapes given_to_lambda;
  // The set operations that must overlook padding, and how many columns each compares.
  std::map<const duckdb::LogicalOperator*, size_t> keyed_sets;
};

}  // namespace varve::sql

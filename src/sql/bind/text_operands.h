#pragma once

#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include "sql/bind/shown_padding.h"

namespace varve::sql {

// Pads or trims the operands in an operator's expressions, as the route of each calls for. See text_routes.h.
class TextOperands {
 public:
  TextOperands(KnownShapes& known, ShownPadding& padding)
      : known_(known), padding_(padding), connection_(known.binder.context) {}

  // For an expression of `op`, and all inside it.
  void MindSpaces(duckdb::LogicalOperator& op, ExpressionPtr& expression);
  void CompareAlike(const Operands& operands) const;
  // Has each held as their common type is.
  TextShape Unite(const Operands& choices) const;
  ExpressionPtr HeldAs(ExpressionPtr value, const TextShape& shape, const TextShape& common) const;
  void TakeAsText(const Operands& operands) const;
  // Returns whether any key has changed.
  bool TrimKeys(const Operands& keys) const;
  // Whoever reads such a key gets any of its rows' paddings, as in PostgreSQL. A grouping set without it has NULL.
  void TrimGroups(duckdb::LogicalAggregate& grouping);
  // Kernels would not see through them.
  void RemoveMarks(ExpressionPtr& expression) const;

 private:
  void UniteListedConstants(const Operands& operands) const;
  bool NeedsEachComparison(duckdb::Expression& test) const;
  ExpressionPtr CompareWithEach(duckdb::Expression& test) const;
  bool HasUnevenPadding(const ExpressionPtr* key) const;
  bool PickByTrimmed(ExpressionPtr& extreme);
  void RequireNoNestedChar(const Operands& operands) const;
  void FollowNullif(duckdb::LogicalOperator& op, duckdb::BoundCaseExpression& nullif);
  TextShape FollowRoute(duckdb::LogicalOperator& op, duckdb::Expression& expression);
  TextShape FollowTypedArray(ExpressionPtr& array, embedded::TextLength length) const;
  TextShape FollowCast(duckdb::BoundCastExpression& cast) const;
  TextShape FollowLambda(duckdb::LogicalOperator& op, duckdb::Expression& call);

  KnownShapes& known_;
  ShownPadding& padding_;
  duckdb::ClientContext& connection_;
  duckdb::column_binding_map_t<ExpressionPtr> padded_keys_;
};

// Throws 0A000.
[[noreturn]] void RefuseNestedPadding();

}  // namespace varve::sql

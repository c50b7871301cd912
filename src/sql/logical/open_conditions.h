#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include <optional>
#include <vector>

#include "sql/logical/plan_tree.h"
#include "sql/syntax/query_shape.h"

// In a kept plan, each open condition is a call of a function of its operand, of which the binder and the optimiser
// know only that it is NULL for NULL and never fails. They never see its constants, so the plan is right for any.
namespace varve::sql {

// One open condition on an operand of one type.
struct OpenUse {
  bool operator==(const OpenUse&) const = default;

  size_t number = 0;  // In the QueryShape.
  bool is_negated = false;
  duckdb::LogicalType type;
};

// If the expression is such a call. Its first child is the operand.
std::optional<OpenUse> AsOpenUse(const duckdb::Expression& expression);

void RegisterOpenConditions(duckdb::ExtensionLoader& loader);

// While it lives, this thread may bind and optimise open conditions.
class ConditionOpener {
 public:
  // `statement` was parsed from shape.Text(closed). This puts the calls into it.
  ConditionOpener(const QueryShape& shape, QueryShape::ConditionSet closed, duckdb::SQLStatement& statement);
  ConditionOpener(const ConditionOpener&) = delete;
  ~ConditionOpener();

  void NoteBound(duckdb::LogicalOperator& plan);
  void NoteOptimized(duckdb::LogicalOperator& plan);
  // Those that cannot be open, as far as is known by now. If there are any, the plan is useless.
  QueryShape::ConditionSet misfits() const { return misfits_; }
  // All that were bound, since a bad constant is an error even where the optimiser drops it.
  const std::vector<OpenUse>& uses() const { return uses_; }

 private:
  friend void RegisterOpenConditions(duckdb::ExtensionLoader& loader);

  void NoteExpression(const duckdb::Expression& expression, bool is_in_lambda);

  QueryShape::ConditionSet unbound_;
  QueryShape::ConditionSet misfits_;
  std::vector<OpenUse> uses_;
};

// The compared operand, if `term` has the form that a QueryShape::Condition's text should give.
duckdb::unique_ptr<duckdb::ParsedExpression>* OperandOf(duckdb::ParsedExpression& term);

}  // namespace varve::sql

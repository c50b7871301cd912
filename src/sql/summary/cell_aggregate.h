#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include <functional>
#include <map>

#include "sql/summary/key_needs.h"

namespace varve::sql {

// Returns the type in which cells keep sums of that type, if they can. A summary is not built if a sum outgrows it.
std::optional<duckdb::LogicalType> TypeOfSums(const duckdb::LogicalType& type);

// An aggregate, DISTINCT or test of membership, put so that it gives the same result whether its facts come as rows, as
// the cells of summaries, or as both. The plan is unchanged until Apply.
class CellAggregate {
 public:
  // Says how cells may give distinct counts. The second way also reads the summaries that suit the first.
  enum class Distincts { kAsKeys, kAsCounts };
  // With kAsCounts, it reads the sets of these counted columns, and says for each whether it also reads counts.
  using ColumnsWithSets = std::map<catalog::ColumnId, bool>;

  CellAggregate(duckdb::Binder& binder, duckdb::LogicalOperator& top, const Star& star, Distincts distincts,
                ColumnsWithSets with_sets = {});

  // Empty if no summary can serve it.
  const std::optional<pb::SummaryNeeds>& needs() const { return needs_; }
  // `top` is the place of the operator in `plan`.
  void Apply(OperatorPtr& top, OperatorPtr& plan) &&;

 private:
  // The calls that replace one, and how its result follows from theirs.
  struct Replacement {
    Expressions calls;
    std::function<ExpressionPtr(Expressions)> finish;  // Empty if it is that of the only call.
  };

  Replacement Replace(const duckdb::BoundAggregateExpression& call);
  Replacement ReplaceDistinctCount(const duckdb::BoundAggregateExpression& call, const duckdb::Expression& argument);
  Replacement ReplaceSet(const duckdb::BoundAggregateExpression& call, const duckdb::Expression& argument);
  // Returns the argument, inlined. The key of a joined table becomes the facts' column, wherever that has a partner.
  ExpressionPtr OverFacts(const duckdb::Expression& argument) const;
  // Returns the column that each outcome of the argument is, unless that is NULL. It is null if there is no such
  // column.
  const catalog::pb::Column* CountedColumn(const duckdb::Expression& argument);
  // Applies the function to that column's values in rows and to its sets in cells, wherever the argument takes them.
  ExpressionPtr OverSets(const duckdb::BoundAggregateExpression& call, const std::string& function,
                         const duckdb::Expression& argument, const catalog::pb::Column& column);
  Replacement Keep(const duckdb::BoundAggregateExpression& call);
  ExpressionPtr Over(const duckdb::BoundAggregateExpression& call, const std::string& function, ExpressionPtr argument);
  ExpressionPtr Over(const duckdb::BoundAggregateExpression& call, const std::string& function, Expressions arguments);
  // What one row or cell contributes.
  ExpressionPtr Share(Measure::Kind kind, const duckdb::Expression& argument, const duckdb::LogicalType& type);
  ExpressionPtr ShareOfValue(Measure::Kind kind, const duckdb::Expression& value, const duckdb::LogicalType& type);
  ExpressionPtr OrOfRow(ExpressionPtr of_cell, Measure::Kind kind, const duckdb::Expression& value);
  ExpressionPtr MapChoices(const duckdb::Expression& argument, const duckdb::LogicalType& type,
                           const std::function<ExpressionPtr(const duckdb::Expression&)>& map);
  ExpressionPtr Read(catalog::pb::Column column);
  ExpressionPtr Cast(ExpressionPtr value, const duckdb::LogicalType& type);

  duckdb::Binder& binder_;
  const Star& star_;
  const Distincts distincts_;
  const ColumnsWithSets with_sets_;
  KeyNeeds keys_;
  std::vector<Measure> measures_;
  std::vector<catalog::pb::Column> added_columns_;  // For the scan of the facts.
  std::vector<Replacement> replacements_;           // Not yet lifted.
  bool is_possible_ = true;
  std::optional<pb::SummaryNeeds> needs_;
};

}  // namespace varve::sql

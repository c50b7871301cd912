#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include <map>
#include <optional>
#include <vector>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// The input of an aggregate in a plan that is not yet optimised, seen as one table of facts with *sides* joined to it.
// Only filters, projections and joins that treat each fact by itself lie between the two, so the input is the union of
// what each fact gives, and of the other branches of a UNION ALL. It points into the plan.
class Star {
 public:
  struct Side {
    duckdb::LogicalGet* table = nullptr;  // Null for a subquery that does more than filter, project and join.
    bool is_optional = false;             // A fact without a partner stays.
    bool may_repeat = false;              // A fact with several partners is repeated.
    // Sides that are joined to each other before the facts share it. Any of them may decide whether the others match.
    size_t branch = 0;
    // If set, a partner's `key` equals this column, of the facts or of a side that has a `from` itself.
    std::optional<duckdb::ColumnBinding> from;
    duckdb::ColumnBinding key;
  };
  struct Condition {
    bool Chooses(size_t side) const { return always_holds || (first_side <= side && side < end_of_sides); }

    ExpressionPtr test;         // Resolved.
    bool always_holds = false;  // For each row of the input.
    // Otherwise it holds wherever the input has a row of one of these.
    size_t first_side = 0;
    size_t end_of_sides = 0;
  };

  // The facts are the largest table that qualifies, of those with fewer rows than `too_many`.
  static std::optional<Star> Of(duckdb::LogicalOperator& input, uint64_t too_many = UINT64_MAX);

  duckdb::LogicalGet& facts() const { return spine_.back()->Cast<duckdb::LogicalGet>(); }
  const std::vector<Side>& sides() const { return sides_; }
  // If so, all below describes only the rows that come from the facts.
  bool has_other_rows() const { return has_other_rows_; }
  // But for those that a side's `from` stands for.
  const std::vector<Condition>& conditions() const { return conditions_; }
  // Null for the facts, and for a side without a table.
  const Side* SideOf(duckdb::ColumnBinding resolved) const;
  // Null unless the expression is the `key` of a side that has a `from`.
  const Side* SideWithKey(const duckdb::Expression& resolved) const;

  // The same expression of the input's columns, over the facts' columns and the sides' results.
  ExpressionPtr Inlined(const duckdb::Expression& expression) const;
  // Also over the sides' tables. It shows what is read, but may differ for a fact that has no partner.
  ExpressionPtr Resolved(const duckdb::Expression& expression) const;
  // The reverse of Inlined. It adds columns to the input, which are NULL in other rows.
  void Lift(ExpressionPtr& inlined) const;

 private:
  void AddJoin(duckdb::LogicalOperator& join, duckdb::LogicalOperator& side);
  void AddSides(duckdb::LogicalOperator& op, Side kind, bool may_be_padded);
  // These two choose the rows of the sides from `first_side` on.
  void AddConditionsOf(duckdb::LogicalOperator& op, bool always_hold, size_t first_side);
  void AddCondition(const duckdb::Expression& test, bool always_holds, size_t first_side);
  bool KeepsOnlyMatches(duckdb::LogicalOperator& mark_join) const;
  bool Link(const Condition& condition);

  std::vector<duckdb::LogicalOperator*> spine_;  // From the input down to the facts.
  bool has_other_rows_ = false;
  std::vector<Side> sides_;
  std::vector<Condition> conditions_;
  std::map<duckdb::idx_t, const Expressions*> spine_projections_;
  std::map<duckdb::idx_t, const Expressions*> all_projections_;
};

// Empty unless it is a bare column.
std::optional<duckdb::ColumnBinding> BindingOf(const duckdb::Expression& expression);
// Null for a hidden column.
const catalog::pb::Column* ListedColumn(duckdb::LogicalGet& scan, duckdb::ColumnBinding column);

}  // namespace varve::sql

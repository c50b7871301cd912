#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include <map>
#include <optional>
#include <vector>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// The input of an aggregate in a plan that is not yet optimised, seen as one table of facts with *sides* joined to it.
// Only filters, projections and joins that treat each fact by itself lie between the two, so the input is the union of
// what each fact gives. It points into the plan.
class Star {
 public:
  struct Side {
    duckdb::LogicalGet* table = nullptr;  // Null unless the side only filters and projects one table.
    bool is_optional = false;             // A fact without a partner stays.
    bool may_repeat = false;              // A fact with several partners is repeated.
    // If set, a partner's `key` equals this column, of the facts or of a side that has a `from` itself.
    std::optional<duckdb::ColumnBinding> from;
    duckdb::ColumnBinding key;
  };
  struct Condition {
    ExpressionPtr test;          // Resolved.
    bool always_holds = false;   // For each row of the input.
    std::optional<size_t> side;  // Otherwise it may choose this side's partners.
  };

  // The facts are the largest table that qualifies, of those with fewer rows than `too_many`.
  static std::optional<Star> Of(duckdb::LogicalOperator& input, uint64_t too_many = UINT64_MAX);

  duckdb::LogicalGet& facts() const { return spine_.back()->Cast<duckdb::LogicalGet>(); }
  const std::vector<Side>& sides() const { return sides_; }
  // But for those that a side's `from` stands for.
  const std::vector<Condition>& conditions() const { return conditions_; }
  // Null for the facts, and for a side without a table.
  const Side* SideOf(duckdb::ColumnBinding resolved) const;

  // The same expression of the input's columns, over the facts' columns and the sides' results.
  ExpressionPtr Inlined(const duckdb::Expression& expression) const;
  // Also over the sides' tables. It shows what is read, but may differ for a fact that has no partner.
  ExpressionPtr Resolved(const duckdb::Expression& expression) const;
  // The reverse of Inlined. It adds columns to the input.
  void Lift(ExpressionPtr& inlined) const;

 private:
  void AddJoin(duckdb::LogicalOperator& join, duckdb::LogicalOperator& side);
  void AddCondition(const duckdb::Expression& test, bool always_holds, std::optional<size_t> side = {});
  bool Link(const Condition& condition);

  std::vector<duckdb::LogicalOperator*> spine_;  // From the input down to the facts.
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

#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cte.hpp>

#include <map>
#include <optional>

#include "sql/dialect/added_columns/keyed_sets.h"
#include "sql/dialect/added_columns/passed_columns.h"

namespace varve::sql::dialect {

// Adds to a bound plan, beside a column, the places of each of its values. The companion is
// visible wherever the column is, and no operator gives other rows for it.
class Companions {
 public:
  using Operator = duckdb::unique_ptr<duckdb::LogicalOperator>;
  // Gives the companion of an expression. That of an aggregate or window function is made from others of its kind.
  // That of an unnest is another.
  using Describe = std::function<Bound(const duckdb::Expression&)>;
  // Gives that of a scan's column.
  using Read = Bound (*)(duckdb::LogicalGet&, size_t place);

  // If `describe` throws, the plan stays valid, but this object must not be asked again.
  Companions(duckdb::Binder& binder, Operator& plan, Describe describe, Read read);
  // For companions that are no places, and have that type. A table's column, an element of an array and an outer
  // query's column then have none.
  Companions(duckdb::Binder& binder, Operator& plan, Describe describe, duckdb::LogicalType type);

  // Null if the column comes from a table that lacks them, from EXCEPT ALL or INTERSECT ALL, or from a WITH
  // query that is correlated or is a recursion without ALL.
  Bound Of(duckdb::ColumnBinding column);
  // Call it after the last of those.
  void Finish() {
    passed_.PassNewOnes();
    KeepDuplicatesOut(plan_);
  }

 private:
  duckdb::LogicalType TypeBeside(const duckdb::LogicalType& column) const;
  void Index(duckdb::LogicalOperator& op, duckdb::LogicalComparisonJoin* of_subquery);
  Bound Add(duckdb::LogicalOperator& source, duckdb::ColumnBinding column);
  Bound AddToInputs(duckdb::LogicalOperator& op, size_t inputs, duckdb::ColumnBinding column, duckdb::idx_t& width);
  Bound AddToUnnestInFrom(duckdb::LogicalGet& function, size_t place);
  Bound AddFromOuterQuery(duckdb::LogicalComparisonJoin& join, duckdb::ColumnBinding column);
  void KeepDuplicatesOut(Operator& op);

  duckdb::Binder& binder_;
  Operator& plan_;
  Describe describe_;
  Read read_;
  std::optional<duckdb::LogicalType> type_;
  PassedColumns passed_;
  std::map<duckdb::idx_t, duckdb::LogicalOperator*> sources_;              // By table index.
  std::map<duckdb::idx_t, duckdb::LogicalComparisonJoin*> outer_queries_;  // For each scan of an outer query's columns.
  std::map<const duckdb::LogicalOperator*, size_t> first_widths_;
  duckdb::column_binding_map_t<Bound> added_;
};

// Gives another aggregate, with the filter, order and window of `call`.
Bound OverSameRows(duckdb::ClientContext& connection, const duckdb::Expression& call, std::string_view name,
                   Arguments arguments);

// Inputs come first.
void ForEachOperator(Companions::Operator& op, const std::function<void(Companions::Operator&)>& visit);

// Puts a projection of all its columns above `slot`, and has the rest of the plan read those. Columns are paired here,
// before anything is changed: an aggregate that gains a call moves its GROUPING columns.
duckdb::LogicalOperator& ProjectAbove(duckdb::Binder& binder, Companions::Operator& slot, Companions::Operator& plan);

// Whether any expression of the plan, or any part of one, passes the test.
bool HasExpression(duckdb::LogicalOperator& plan, const std::function<bool(const duckdb::Expression&)>& test);

// Moves the aggregates or window functions in `expression` to an operator's `calls`, and gives what is left to compute.
Bound AppendCalls(duckdb::idx_t table, Arguments& calls, Bound expression);

}  // namespace varve::sql::dialect

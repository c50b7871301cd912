#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include <map>
#include <vector>

#include "sql/logical/plan_tree.h"
#include "sql/reuse/query_shape.h"

namespace varve::sql {

// A shape's open conditions in its plan. The optimiser sees each as a function of the column of which it knows only
// that NULL does not pass. So the plan is right for any constants, and they are put in afterwards.
class OpenConditions {
 public:
  // These give the conditions that cannot stay open. If there are any, the plan is useless.
  using Misfits = QueryShape::ConditionSet;

  // Replaces the marks in the bound plan.
  Misfits Hide(const QueryShape& shape, duckdb::LogicalOperator& plan);
  // Takes them out of the optimised plan, where each must have reached a scan. It goes on pointing into that.
  Misfits Locate(OperatorPtr& plan);
  // Replaces the scans' conditions by those of `shape`, which DuckDB's binder gives their types and values as it would
  // in the query. One does not fit if it needs its column cast, or has a constant that is NULL or fails.
  Misfits Fill(duckdb::ClientContext& connection, const QueryShape& shape, ParameterValues parameters);
  // After the first Fill: corrects the optimiser's guesses at how many rows pass.
  void ReviseEstimates(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan) const;
  bool HasListsIn(duckdb::LogicalOperator& plan) const;
  // Of the constants that it was last filled with.
  size_t fingerprint() const { return fingerprint_; }

  struct Column {
    duckdb::LogicalGet* scan = nullptr;
    duckdb::ColumnBinding binding;
    duckdb::LogicalType type;
  };
  // One for each condition.
  std::vector<Column> Columns() const;
  // From now on Fill puts the conditions in `filter`, which has those columns at `positions`. The driving scan under
  // `input` gets them too, for pruning, until Withdraw.
  void Lift(OperatorPtr& input, duckdb::LogicalOperator& filter, const std::vector<size_t>& positions);
  void Withdraw();
  bool lifted() const { return lifted_to_ != nullptr; }

 private:
  struct Place {
    duckdb::LogicalType type;
    bool is_list = false;
    duckdb::LogicalGet* scan = nullptr;
    duckdb::ColumnBinding column;
    ExpressionPtr* list = nullptr;  // In the filter above the scan.
    size_t lifted_position = 0;
  };
  struct Scan {
    duckdb::TableFilterSet own_filters;
    duckdb::idx_t guessed_rows = 0;
  };

  void LocateUnder(OperatorPtr& op, const Bindings& join_keys);
  void Apply(const Place& place, duckdb::unique_ptr<duckdb::TableFilter> filter);
  bool Put(duckdb::ClientContext& connection, const Place& place, ExpressionPtr condition);
  double Revise(duckdb::ClientContext& connection, duckdb::LogicalOperator& op) const;

  std::map<size_t, Place> places_;  // By number.
  std::map<duckdb::LogicalGet*, Scan> scans_;
  duckdb::LogicalOperator* lifted_to_ = nullptr;
  size_t fingerprint_ = 0;
};

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <vector>

namespace varve::sql::dialect {

// Some operators name the columns that they pass on by position, as after the rows of a correlated LIMIT were numbered.
// A column that is added below one would be left out, or would shift the others.
class PassedColumns {
 public:
  // Notes which columns each of those operators leaves out. They must stay in the plan.
  explicit PassedColumns(duckdb::LogicalOperator& plan) { Note(plan); }

  // Has each pass on all that its input now has, except those.
  void PassNewOnes() const;

 private:
  struct Narrowing {
    duckdb::LogicalOperator* op = nullptr;
    std::vector<duckdb::ColumnBinding> left_out;
  };

  void Note(duckdb::LogicalOperator& op);

  std::vector<Narrowing> narrowings_;  // Inputs come first.
};

}  // namespace varve::sql::dialect

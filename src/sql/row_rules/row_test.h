#pragma once

#include <duckdb/planner/table_filter.hpp>

#include <memory>
#include <string>

#include "catalog/write.pb.h"
#include "sql/logical/plan_tree.h"

// Binding gives each scan its user's RowRule, and the optimiser never hears of it, so users share plans. Each run then
// turns the rule into filters with that user's constants.
namespace varve::sql {

struct RowQuestion {
  const catalog::pb::RowRule& rule;
  catalog::pb::Policy::Command command = catalog::pb::Policy::SELECT;
  bool is_of_new_rows = false;
  bool is_of_check = false;  // The rule stands for a CHECK constraint, which binds everyone alike.
};

// What a rule asks of a row, with the results of its subqueries as constants. It knows a column by its place in the
// rule. Never changed once it is shared.
struct RowTest {
  ExpressionPtr whole;
  // The same, as a scan applies it. Neither can fail.
  duckdb::TableFilterSet filters;
  Expressions rest;
  bool passes_none = false;
  std::string digest;  // Equal for equal tests.
};

}  // namespace varve::sql

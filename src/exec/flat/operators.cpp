#include "exec/flat/operators.h"

#include <duckdb/execution/column_binding_resolver.hpp>

#include <algorithm>

#include "exec/flat/held_rows.h"
#include "exec/shuffle/operators.h"
#include "sql/wire/operators.h"

namespace varve::exec::flat {
namespace {

using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;
using Planner = decltype(&PlanJoin);

class Replaced : public sql::LogicalStandIn {
 public:
  Replaced(sql::OperatorPtr op, Planner plan) : LogicalStandIn(*op), op_(std::move(op)), plan_(plan) {}

  void ResolveColumnBindings(duckdb::ColumnBindingResolver& resolver, sql::Bindings&) override {
    resolver.VisitOperator(*op_);
  }
  duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    return plan_(planner, *op_);
  }

 private:
  sql::OperatorPtr op_;
  Planner plan_;
};

bool ReadsPartition(LogicalOperator& op) {
  if (const sql::pb::ShuffleRead* read = AsShuffleLeaf(op)) return !read->whole();
  return std::ranges::any_of(op.children, [](sql::OperatorPtr& child) { return ReadsPartition(*child); });
}

Planner ChoosePlanner(LogicalOperator& op) {
  const auto can_hold = [](sql::OperatorPtr& child) { return CanHold(child->types); };
  // What is the same in every run is built only once, by DuckDB's operators.
  if (op.children.empty() || !ReadsPartition(*op.children.back()) || !can_hold(op.children.back())) return nullptr;
  switch (op.type) {
    case LogicalOperatorType::LOGICAL_COMPARISON_JOIN:
      return CanJoin(op) ? PlanJoin : nullptr;
    case LogicalOperatorType::LOGICAL_WINDOW:
      return CanComputeWindow(op) ? PlanWindow : nullptr;
    case LogicalOperatorType::LOGICAL_ORDER_BY:
      return CanSort(op) ? PlanSort : nullptr;
    default:
      return nullptr;
  }
}

bool Replace(sql::OperatorPtr& op) {
  const Planner planner = ChoosePlanner(*op);
  bool any = planner != nullptr;
  for (sql::OperatorPtr& child : op->children) any |= Replace(child);
  if (planner) op = duckdb::make_uniq<Replaced>(std::move(op), planner);
  return any;
}

}  // namespace

bool UseOperators(sql::OperatorPtr& plan) {
  plan->ResolveOperatorTypes();
  return Replace(plan);
}

}  // namespace varve::exec::flat

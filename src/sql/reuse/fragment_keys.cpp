#include "sql/reuse/fragment_keys.h"

#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>

#include "base/crypto.h"
#include "sql/plan/statement_state.h"
#include "sql/reuse/scan_conditions.h"
#include "sql/split/fragment_plan.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;

void ForgetWording(duckdb::Expression& expression) {
  expression.ClearAlias();
  expression.SetQueryLocation({});
  duckdb::ExpressionIterator::EnumerateChildren(expression, ForgetWording);
}

// Leaves out what differs between queries and tables that do the same to a file. False if a table has uncommitted
// changes.
bool Normalize(LogicalOperator& root) {
  bool committed = true;
  ForEachOperator(root, [&](LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [](ExpressionPtr* part) { ForgetWording(**part); });
    TableScanData* data = AsTableScan(op);
    if (data == nullptr) return;
    committed &= data->table && data->table->last_change();
    data->scan.clear_estimated_rows();
    data->scan.clear_table_id();
    data->scan.clear_table_name();
  });
  return committed;
}

bool ReadsClock(const Stability& stability, const pb::FragmentPlan& plan) {
  // The names are in the bytes also where no walk of the plan goes, as in lambdas and the scans' filters.
  return stability.casts_by_clock || std::ranges::any_of(stability.clock_functions, [&](const std::string& name) {
           return plan.operators().contains(name);
         });
}

// Its rows are groups followed by exports, which is what a roll-up can merge.
bool IsPlainPartial(const LogicalOperator& root, const pb::FragmentPlan& plan) {
  if (root.type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return false;
  const auto& aggregate = root.Cast<duckdb::LogicalAggregate>();
  return aggregate.grouping_sets.size() <= 1 && aggregate.grouping_functions.empty() &&
         std::cmp_equal(aggregate.expressions.size(), plan.exports_size());
}

LogicalOperator& Leftmost(LogicalOperator& op) { return op.children.empty() ? op : Leftmost(*op.children[0]); }

}  // namespace

std::optional<FragmentKeys> KeysOf(duckdb::ClientContext& connection, const Fragment& fragment) {
  if (fragment.files.empty() || !fragment.inputs.empty() || fragment.gives_result) return std::nullopt;
  pb::FragmentPlan plan = ParsePlan(fragment.plan);
  const Stability& stability = StatementState::Find(connection)->stability;
  if (!plan.reusable() || ReadsClock(stability, plan)) return std::nullopt;

  OperatorPtr root = DeserializeNode<LogicalOperator>(connection, plan.operators());
  if (!IsPlainPartial(*root, plan) || !Normalize(*root)) return std::nullopt;
  const std::vector<ScanCondition> conditions = TakeScanConditions(*root);

  // Whatever else the plan holds is part of the key.
  plan.set_operators(SerializeNode(*root));
  plan.clear_now_us();
  for (pb::OperatorNote& note : *plan.mutable_notes()) {
    note.clear_estimated_rows();
    note.clear_statistics();
  }
  const std::string digest = Sha256(plan.SerializeAsString());

  FragmentKeys keys{.whole = digest, .exports = {plan.exports().begin(), plan.exports().end()}};
  for (const ScanCondition& condition : conditions) keys.whole += condition.digest;
  for (const catalog::pb::DataFile& file : fragment.files) {
    keys.files.push_back(fmt::format("{}{}/{}/", digest, file.id(), file.birth_version()));
  }
  AddUnprovenConditions(conditions, *AsTableScan(Leftmost(*root))->table, fragment.files, keys.files);
  keys.aggregate = std::move(root);
  return keys;
}

}  // namespace varve::sql

#include "sql/reuse/fragment_keys.h"

#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>

#include "base/crypto.h"
#include "sql/content_names.h"
#include "sql/fragment/fragment_plan.h"
#include "sql/logical/statement_state.h"
#include "sql/reuse/scan_conditions.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;

using FormPtr = std::shared_ptr<const FragmentForm>;

// The keys and partials of more would take seconds to make, and push all else out of the cache.
constexpr size_t kMostKeyedFiles = 100'000;

// In the same order for a plan and its copy.
template <typename Visit>
void ForEachScan(LogicalOperator& root, const Visit& visit) {
  ForEachOperator(root, [&](LogicalOperator& parent) {
    for (const OperatorPtr& child : parent.children) {
      if (TableScanData* data = AsTableScan(*child)) visit(child->Cast<duckdb::LogicalGet>(), *data, parent);
    }
  });
}

// Leaves out the scans' conditions and files, and what differs between queries and tables that do the same to a file.
void Normalize(LogicalOperator& root) {
  ForEachScan(root, [](duckdb::LogicalGet& get, TableScanData& data, LogicalOperator& parent) {
    get.table_filters.filters.clear();
    if (parent.type == duckdb::LogicalOperatorType::LOGICAL_FILTER) parent.expressions.clear();
    data.table = nullptr;
    data.scan.clear_files();
    data.scan.clear_content();
    data.scan.clear_estimated_rows();
    data.scan.clear_table_id();
    data.scan.clear_table_name();
  });
  ForEachOperator(root, [&](LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [](ExpressionPtr* part) { ForgetWording(**part); });
  });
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

// Null if nothing of it may be kept.
FormPtr FormOf(duckdb::ClientContext& connection, const Fragment& fragment) {
  pb::FragmentPlan plan = ParsePlan(fragment.plan);
  if (!plan.reusable() || ReadsClock(StatementState::Find(connection)->stability, plan)) return nullptr;
  OperatorPtr root = DeserializeNode<LogicalOperator>(connection, plan.operators());
  if (!IsPlainPartial(*root, plan)) return nullptr;
  Normalize(*root);

  // Whatever else the plan holds is part of the key.
  plan.set_operators(SerializeNode(*root));
  plan.clear_now_us();
  for (pb::OperatorNote& note : *plan.mutable_notes()) {
    note.clear_estimated_rows();
    note.clear_statistics();
  }
  return std::make_shared<FragmentForm>(Sha256(plan.SerializeAsString()), std::move(root),
                                        std::vector<pb::AggregateExport>(std::from_range, plan.exports()));
}

}  // namespace

std::optional<FragmentKeys> KeysOf(duckdb::ClientContext& connection, const Fragment& fragment, LogicalOperator& root) {
  if (fragment.files.empty() || !fragment.inputs.empty() || fragment.gives_result) return std::nullopt;
  if (fragment.files.size() > kMostKeyedFiles) return std::nullopt;
  if (std::ranges::any_of(fragment.files, [](const auto& file) { return !file.region().empty(); })) return std::nullopt;
  FragmentKeys keys{.form = FormOf(connection, fragment)};
  if (!keys.form) return std::nullopt;

  std::string joined = keys.form->digest;
  bool committed = true;
  const catalog::Table* table = nullptr;
  std::vector<ScanCondition> conditions;
  ForEachScan(root, [&](duckdb::LogicalGet& get, const TableScanData& data, const LogicalOperator& parent) {
    committed &= data.table && data.table->last_change();
    if (data.scan.driving()) {
      table = data.table.get();
      conditions = ListScanConditions(get, parent);
      // The table's statistics prove nothing about derived files.
      for (ScanCondition& condition : conditions) {
        if (!data.conditions) condition.judgement.reset();
      }
      return;
    }
    const std::vector<ScanCondition> own = ListScanConditions(get, parent);
    joined += fmt::format(" {}/{}:", own.size(), data.scan.content());
    for (const ScanCondition& condition : own) joined += condition.digest;
    if (!data.scan.content().empty()) return;
    for (const catalog::pb::DataFile& file : data.scan.files()) joined += ContentName(file);
  });
  if (!committed || table == nullptr) return std::nullopt;

  const std::string digest = Sha256(joined);
  keys.whole = digest;
  keys.has_conditions = !conditions.empty();
  for (const ScanCondition& condition : conditions) keys.whole += condition.digest;
  for (const catalog::pb::DataFile& file : fragment.files) keys.files.push_back(digest + ContentName(file));
  AddUnprovenConditions(conditions, *table, fragment.files, keys.files);
  return keys;
}

}  // namespace varve::sql

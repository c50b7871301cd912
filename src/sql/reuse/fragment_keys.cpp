#include "sql/reuse/fragment_keys.h"

#include <absl/container/flat_hash_set.h>

#include <duckdb/planner/filter/conjunction_filter.hpp>
#include <duckdb/planner/filter/constant_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <algorithm>

#include "base/crypto.h"
#include "sql/hidden_columns.h"
#include "sql/order_key.h"
#include "sql/plan/statement_state.h"
#include "sql/split/fragment_plan.h"

namespace varve::sql {
namespace {

using catalog::Predicate;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::TableFilter;
using duckdb::TableFilterType;
using Kind = Predicate::Kind;

// One of the conditions that the driving scan's rows must all meet.
struct Condition {
  std::string digest;
  std::optional<Predicate> range;  // If it is exactly that.
};

std::optional<Predicate> RangeOf(const TableFilter& filter, catalog::ColumnId column, const duckdb::LogicalType& type) {
  if (filter.filter_type != TableFilterType::CONSTANT_COMPARISON || !HasOrderKeys(type)) return std::nullopt;
  const auto& comparison = filter.Cast<duckdb::ConstantFilter>();
  if (comparison.constant.type() != type) return std::nullopt;
  const Predicate::Bound closed{OrderKey(comparison.constant)};
  const Predicate::Bound open{closed.key, false};
  switch (comparison.comparison_type) {
    case ExpressionType::COMPARE_EQUAL:
      return Predicate{.kind = Kind::kRange, .column = column, .lower = closed, .upper = closed};
    case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
      return Predicate{.kind = Kind::kRange, .column = column, .lower = closed};
    case ExpressionType::COMPARE_GREATERTHAN:
      return Predicate{.kind = Kind::kRange, .column = column, .lower = open};
    case ExpressionType::COMPARE_LESSTHANOREQUALTO:
      return Predicate{.kind = Kind::kRange, .column = column, .upper = closed};
    case ExpressionType::COMPARE_LESSTHAN:
      return Predicate{.kind = Kind::kRange, .column = column, .upper = open};
    default:
      return std::nullopt;
  }
}

Predicate Outside(const Predicate& range) {
  Predicate outside{.kind = Kind::kOr, .children = {{.kind = Kind::kIsNull, .column = range.column}}};
  const auto flipped = [](const Predicate::Bound& bound) { return Predicate::Bound{bound.key, !bound.inclusive}; };
  if (range.lower) {
    outside.children.push_back({.kind = Kind::kRange, .column = range.column, .upper = flipped(*range.lower)});
  }
  if (range.upper) {
    outside.children.push_back({.kind = Kind::kRange, .column = range.column, .lower = flipped(*range.upper)});
  }
  return outside;
}

void ListConditions(duckdb::LogicalGet& get, duckdb::idx_t index, const TableFilter& filter,
                    std::vector<Condition>& conditions) {
  if (filter.filter_type == TableFilterType::CONJUNCTION_AND) {
    for (const auto& part : filter.Cast<duckdb::ConjunctionAndFilter>().child_filters) {
      ListConditions(get, index, *part, conditions);
    }
    return;
  }
  const auto column = ColumnAt(AsTableScan(get)->scan, index);
  conditions.push_back(
      {Sha256(fmt::format("{}:{}", index, SerializeNode(filter))),
       column ? RangeOf(filter, column->id(), get.GetColumnType(duckdb::ColumnIndex(index))) : std::nullopt});
}

std::vector<Condition> TakeConditions(duckdb::LogicalGet& get) {
  std::vector<Condition> conditions;
  for (const auto& [index, filter] : get.table_filters.filters) ListConditions(get, index, *filter, conditions);
  get.table_filters.filters.clear();
  std::ranges::sort(conditions, {}, &Condition::digest);
  return conditions;
}

// Adds each condition to the keys of the files that may have a row which fails it.
void AddConditions(const std::vector<Condition>& conditions, const catalog::Table& table, const Fragment& fragment,
                   std::vector<std::string>& keys) {
  // The ranges bound the search, and every file that the scan kept may meet them all.
  Predicate doubtful{.kind = Kind::kAnd};
  for (const Condition& condition : conditions) {
    if (condition.range) doubtful.children.push_back(*condition.range);
  }
  const auto ids_of = [&](const Predicate& predicate) {
    absl::flat_hash_set<catalog::FileId> ids;
    for (const catalog::LiveFile& live : table.Prune(predicate)) ids.insert(live.file.id());
    return ids;
  };
  const auto searched = doubtful.children.empty() ? absl::flat_hash_set<catalog::FileId>() : ids_of(doubtful);
  doubtful.children.emplace_back();
  for (const Condition& condition : conditions) {
    if (condition.range) doubtful.children.back() = Outside(*condition.range);
    const auto may_fail = condition.range ? ids_of(doubtful) : searched;
    for (size_t i = 0; i < keys.size(); ++i) {
      const catalog::FileId id = fragment.files[i].id();
      if (may_fail.contains(id) || !searched.contains(id)) keys[i] += condition.digest;
    }
  }
}

// Leaves out what changes with the tables but not the fragment's output. False if a table has uncommitted changes.
bool ForgetEstimates(LogicalOperator& root) {
  bool committed = true;
  ForEachOperator(root, [&](LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    if (data == nullptr) return;
    committed &= data->table && data->table->last_change();
    data->scan.clear_estimated_rows();
  });
  return committed;
}

bool ReadsClock(const Stability& stability, const pb::FragmentPlan& plan) {
  // The names are in the bytes also where no walk of the plan goes, as in lambdas and the scans' filters.
  return stability.casts_by_clock || std::ranges::any_of(stability.clock_functions, [&](const std::string& name) {
           return plan.operators().contains(name);
         });
}

LogicalOperator& Leftmost(LogicalOperator& op) { return op.children.empty() ? op : Leftmost(*op.children[0]); }

}  // namespace

std::optional<FragmentKeys> KeysOf(duckdb::ClientContext& connection, const Fragment& fragment) {
  if (fragment.files.empty() || !fragment.inputs.empty() || fragment.gives_result) return std::nullopt;
  pb::FragmentPlan plan = ParsePlan(fragment.plan);
  const Stability& stability = StatementState::Find(connection)->stability;
  if (!plan.reusable() || ReadsClock(stability, plan)) return std::nullopt;

  OperatorPtr root = DeserializeNode<LogicalOperator>(connection, plan.operators());
  if (root->type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return std::nullopt;
  if (std::cmp_not_equal(root->expressions.size(), plan.exports_size()) || !ForgetEstimates(*root)) return std::nullopt;
  auto& driving = Leftmost(*root).Cast<duckdb::LogicalGet>();
  const std::vector<Condition> conditions = TakeConditions(driving);

  // Whatever else the plan holds is part of the key.
  plan.set_operators(SerializeNode(*root));
  plan.clear_now_us();
  for (pb::OperatorNote& note : *plan.mutable_notes()) {
    note.clear_estimated_rows();
    note.clear_statistics();
  }
  const std::string digest = Sha256(plan.SerializeAsString());

  FragmentKeys keys{.whole = digest, .exports = {plan.exports().begin(), plan.exports().end()}};
  for (const Condition& condition : conditions) keys.whole += condition.digest;
  for (const catalog::pb::DataFile& file : fragment.files) {
    keys.files.push_back(fmt::format("{}{}/{}/", digest, file.id(), file.birth_version()));
  }
  AddConditions(conditions, *AsTableScan(driving)->table, fragment, keys.files);
  keys.aggregate = std::move(root);
  return keys;
}

}  // namespace varve::sql

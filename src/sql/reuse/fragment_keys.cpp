#include "sql/reuse/fragment_keys.h"

#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/storage/object_cache.hpp>

#include <algorithm>

#include "base/bounded_map.h"
#include "base/crypto.h"
#include "sql/content_names.h"
#include "sql/fragment/fragment_plan.h"
#include "sql/reuse/scan_conditions.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;

using FormPtr = std::shared_ptr<const FragmentForm>;

// The keys and partials of more would take seconds to make, and push all else out of the cache.
constexpr size_t kMostKeyedFiles = 100'000;
constexpr size_t kBytesOfForms = 64 << 20;
constexpr size_t kLargestKnownForm = 512 << 10;
constexpr size_t kBytesPerSerializedByte = 12;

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
  ForEachScan(root, [](duckdb::LogicalGet&, TableScanData& data, LogicalOperator& parent) {
    if (parent.type == duckdb::LogicalOperatorType::LOGICAL_FILTER) parent.expressions.clear();
    data.table = nullptr;
    data.scan.clear_files();
    data.scan.clear_table_id();
    data.scan.clear_table_name();
  });
  ForEachOperator(root, [&](LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [](ExpressionPtr* part) { ForgetWording(**part); });
  });
}

// Its rows are groups followed by exports, which is what a roll-up can merge.
bool IsPlainPartial(const LogicalOperator& root, const pb::FragmentPlan& plan) {
  if (root.type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return false;
  const auto& aggregate = root.Cast<duckdb::LogicalAggregate>();
  return aggregate.grouping_sets.size() <= 1 && aggregate.grouping_functions.empty() &&
         std::cmp_equal(aggregate.expressions.size(), plan.exports_size());
}

// It belongs to the database, whose functions its forms refer to.
struct KnownForms : duckdb::ObjectCacheEntry {
  static std::string ObjectType() { return "fragment_forms"; }
  std::string GetObjectType() override { return ObjectType(); }

  BoundedMap<std::string, FragmentForm> by_plan{kBytesOfForms};
};

// Null if nothing of it may be kept.
FormPtr FormOf(duckdb::ClientContext& connection, const Fragment& fragment, const LogicalOperator& live_root) {
  pb::FragmentPlan plan = ParsePlan(fragment.plan);
  if (!plan.reusable() || plan.reads_clock() || !IsPlainPartial(live_root, plan)) return nullptr;
  // Whatever else the plan holds is part of the key.
  plan.clear_now_us();
  for (pb::OperatorNote& note : *plan.mutable_notes()) {
    note.clear_estimated_rows();
    note.clear_statistics();
    note.clear_filters();
    note.clear_files();
  }
  const auto known = duckdb::ObjectCache::GetObjectCache(connection).GetOrCreate<KnownForms>(KnownForms::ObjectType());
  const std::string key = Sha256(plan.SerializeAsString());
  if (FormPtr form = known->by_plan.Find(key)) return form;

  const size_t bytes = kBytesPerSerializedByte * plan.operators().size();
  const memory::WorkingFor owner(bytes <= kLargestKnownForm ? memory::kNobody : memory::CurrentOwner());
  OperatorPtr root = DeserializeNode<LogicalOperator>(connection, plan.operators());
  Normalize(*root);
  plan.set_operators(SerializeNode(*root));
  FormPtr form = std::make_shared<FragmentForm>(Sha256(plan.SerializeAsString()), std::move(root),
                                                std::vector<pb::AggregateExport>(std::from_range, plan.exports()));
  if (bytes <= kLargestKnownForm) known->by_plan.Insert(key, form, bytes);
  return form;
}

}  // namespace

std::optional<FragmentKeys> KeysOf(duckdb::ClientContext& connection, const Fragment& fragment, LogicalOperator& root) {
  if (fragment.files.empty() || !fragment.inputs.empty() || fragment.gives_result) return std::nullopt;
  if (fragment.files.size() > kMostKeyedFiles) return std::nullopt;
  if (std::ranges::any_of(fragment.files, [](const auto& file) { return !file.region().empty(); })) return std::nullopt;
  FragmentKeys keys{.form = FormOf(connection, fragment, root)};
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

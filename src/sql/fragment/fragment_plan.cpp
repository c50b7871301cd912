#include "sql/fragment/fragment_plan.h"

#include <duckdb/common/types/column/column_data_collection.hpp>
#include <duckdb/execution/operator/scan/physical_column_data_scan.hpp>
#include <duckdb/execution/operator/set/physical_union.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/storage/buffer_manager.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include <algorithm>
#include <list>

#include "base/error.h"
#include "base/fallback.h"
#include "sql/aggregates/aggregate_export.h"
#include "sql/aggregates/partial_aggregate.h"
#include "sql/estimates/key_filter.h"
#include "sql/fragment/narrowed_scan.h"
#include "sql/kernels/choice.h"
#include "sql/logical/conclusions.h"
#include "sql/logical/fallible_calls.h"
#include "sql/logical/statement_state.h"
#include "sql/wire/batch.h"
#include "sql/wire/operators.h"

namespace varve::sql {
namespace {

using duckdb::BaseStatistics;
using duckdb::ClientContext;
using duckdb::LogicalOperator;
using duckdb::LogicalOperatorType;

constexpr int kFormatVersion = 6;
constexpr duckdb::field_id_t kTypeField = 100;
constexpr duckdb::field_id_t kStatisticsField = 101;
constexpr const char* kTimeZone = "TimeZone";
constexpr const char* kCalendar = "Calendar";
const std::pair<const std::string, std::string> kReuseAllowed = {"result_reuse", "on"};

std::string Setting(const ClientContext& context, const std::string& name) {
  duckdb::Value value;
  VARVE_CHECK(context.TryGetCurrentSetting(name, value));
  return value.ToString();
}

std::string EncodeStatistics(const BaseStatistics* statistics) {
  if (!statistics) return {};
  duckdb::MemoryStream stream;
  duckdb::BinarySerializer serializer(stream, LatestSerialization());
  serializer.Begin();
  serializer.WriteProperty(kTypeField, "type", statistics->GetType());
  serializer.WriteProperty(kStatisticsField, "statistics", *statistics);
  serializer.End();
  return std::string(Written(stream));
}

duckdb::unique_ptr<BaseStatistics> DecodeStatistics(std::string_view bytes) {
  if (bytes.empty()) return nullptr;
  duckdb::MemoryStream stream = StreamOver(bytes);
  duckdb::BinaryDeserializer deserializer(stream);
  deserializer.Begin();
  const auto type = deserializer.ReadProperty<duckdb::LogicalType>(kTypeField, "type");
  deserializer.Set<const duckdb::LogicalType&>(type);
  return deserializer.ReadProperty<BaseStatistics>(kStatisticsField, "statistics").ToUnique();
}

// Rows that came with the plan.
class LogicalInput : public LogicalStandIn {
 public:
  LogicalInput(LogicalOperator& placeholder, std::string_view batch) : LogicalStandIn(placeholder), batch_(batch) {}

  duckdb::PhysicalOperator& CreatePlan(ClientContext& context, duckdb::PhysicalPlanGenerator& planner) override {
    duckdb::Allocator& allocator = duckdb::BufferAllocator::Get(context);
    auto rows = duckdb::make_uniq<duckdb::ColumnDataCollection>(allocator, types);
    duckdb::DataChunk chunk;
    chunk.Initialize(allocator, types);
    for (BatchReader reader(batch_); reader.Next(chunk); chunk.Reset()) rows->Append(chunk);
    return planner.Make<duckdb::PhysicalColumnDataScan>(types, duckdb::PhysicalOperatorType::COLUMN_DATA_SCAN,
                                                        estimated_cardinality, std::move(rows));
  }

 private:
  std::string_view batch_;
};

// The rows of several shuffles under the bindings of one leaf.
class LogicalConcatenation : public LogicalStandIn {
 public:
  using LogicalStandIn::LogicalStandIn;

  duckdb::PhysicalOperator& CreatePlan(ClientContext&, duckdb::PhysicalPlanGenerator& planner) override {
    duckdb::PhysicalOperator* all = nullptr;
    for (OperatorPtr& child : children) {
      duckdb::PhysicalOperator& next = planner.CreatePlan(*child);
      all = all ? &planner.Make<duckdb::PhysicalUnion>(types, *all, next, estimated_cardinality, true) : &next;
    }
    return *all;
  }
};

OperatorPtr ReadShuffles(LogicalOperator& placeholder, const pb::OperatorNote& note,
                         const ShuffleLeafMaker& make_leaf) {
  if (note.further_shuffles().empty()) return make_leaf(placeholder, note.shuffle());
  OperatorPtr all = duckdb::make_uniq<LogicalConcatenation>(placeholder);
  all->children.push_back(make_leaf(placeholder, note.shuffle()));
  for (const pb::ShuffleRead& read : note.further_shuffles()) all->children.push_back(make_leaf(placeholder, read));
  return all;
}

void NoteHalves(LogicalOperator& aggregate, pb::OperatorNote& note, pb::FragmentPlan& plan) {
  if (const auto* partial = dynamic_cast<const PartialAggregate*>(&aggregate)) {
    plan.mutable_repeating_columns()->Assign(partial->repeating_columns.begin(), partial->repeating_columns.end());
    if (partial->whole_scan) *plan.mutable_whole_scan() = *partial->whole_scan;
    if (partial->leader_lists) *plan.mutable_leader_lists() = *partial->leader_lists;
  }
  for (size_t position = 0; position < aggregate.expressions.size(); ++position) {
    const auto* half = dynamic_cast<const AggregateHalf*>(aggregate.expressions[position].get());
    if (!half) continue;
    if (half->sent) *plan.add_exports() = *half->sent;
    if (!half->merged_column) continue;
    pb::AggregateMerge& merge = *note.add_merges();
    merge.set_position(position);
    *merge.mutable_how() = half->how;
    merge.set_table_index(half->merged_column->table_index);
    merge.set_column_index(half->merged_column->column_index);
  }
}

std::string SerializeNarrowly(LogicalOperator& root) {
  std::list<NarrowedScan> scans;
  ForEachOperator(root, [&](LogicalOperator& op) {
    if (!AsTableScan(op)) return;
    if (AsTableScan(op)->scan.has_row_rule())
      throw Error(sqlstate::kInternal, "internal error: a scan has skipped its row policies");
    scans.emplace_back(op.Cast<duckdb::LogicalGet>());
  });
  return SerializeNode(root);
}

struct NoteReader {
  void Apply(OperatorPtr& op) {
    const pb::OperatorNote& note = plan.notes().at(next++);
    op->SetEstimatedCardinality(note.estimated_rows());
    if (auto* statistics = KeyStatisticsOf(*op)) {
      for (const std::string& bytes : note.statistics()) statistics->push_back(DecodeStatistics(bytes));
    }
    for (const pb::AggregateMerge& merge : note.merges()) {
      ExpressionPtr& call = op->expressions[merge.position()];
      call = MergeExports(call->Cast<duckdb::BoundAggregateExpression>(), merge.how(),
                          {merge.table_index(), merge.column_index()});
    }
    for (OperatorPtr& child : op->children) Apply(child);
    if (note.has_input()) op = duckdb::make_uniq<LogicalInput>(*op, plan.inputs().at(static_cast<int>(note.input())));
    if (note.has_shuffle()) op = ReadShuffles(*op, note, make_shuffle_leaf);
    if (note.key_filter()) key_filters.push_back(&op);
  }

  const pb::FragmentPlan& plan;
  const ShuffleLeafMaker& make_shuffle_leaf;
  int next = 0;
  std::vector<OperatorPtr*> key_filters;
};

}  // namespace

std::string PlanFormat() {
  return fmt::format("{}/{}/{:.16}", kFormatVersion, duckdb::DuckDB::SourceID(), DUCKDB_PATCHES);
}

pb::FragmentPlan EncodePlan(ClientContext& context, LogicalOperator& root) {
  pb::FragmentPlan plan;
  plan.set_format(PlanFormat());
  plan.set_time_zone(Setting(context, kTimeZone));
  plan.set_calendar(Setting(context, kCalendar));
  plan.set_now_us(duckdb::MetaTransaction::Get(context).start_timestamp.value);
  const StatementState* statement = StatementState::Find(context);
  plan.set_result_reuse(statement && std::ranges::contains(statement->context.settings, kReuseAllowed));
  plan.set_fused(kernels::IsAllowed(context));
  plan.set_operators(SerializeNarrowly(root));
  ForEachOperator(root, [&](LogicalOperator& op) {
    pb::OperatorNote& note = *plan.add_notes();
    note.set_estimated_rows(op.estimated_cardinality);
    if (const auto* statistics = KeyStatisticsOf(op)) {
      for (const auto& column : *statistics) note.add_statistics(EncodeStatistics(column.get()));
    }
    note.set_key_filter(dynamic_cast<LogicalKeyFilter*>(&op) != nullptr);
    if (op.type != LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) return;
    NoteHalves(op, note, plan);
    // DuckDB would take a group that a rewrite has added for one without NULLs.
    const auto groups = std::ssize(op.Cast<duckdb::LogicalAggregate>().groups);
    if (note.statistics().empty() || note.statistics_size() == groups) return;
    NoteUnexpectedFallback("a rewrite has changed an aggregate's groups and kept their statistics");
    note.clear_statistics();
  });
  return plan;
}

pb::FragmentPlan ParsePlan(const std::string& bytes) {
  pb::FragmentPlan plan;
  if (!plan.ParseFromString(bytes)) throw Error(sqlstate::kCorrupt, "a fragment's plan is damaged");
  if (plan.format() != PlanFormat()) {
    throw Error(sqlstate::kNotSupported, "this worker runs plans of format {}, but the coordinator sent {}",
                PlanFormat(), plan.format());
  }
  return plan;
}

OperatorPtr DecodePlan(ClientContext& context, const pb::FragmentPlan& plan, const ShuffleLeafMaker& make_shuffle_leaf,
                       JoinFilters join_filters) {
  context.config.set_variables[kTimeZone] = duckdb::Value(plan.time_zone());
  context.config.set_variables[kCalendar] = duckdb::Value(plan.calendar());
  duckdb::MetaTransaction::Get(context).start_timestamp = duckdb::timestamp_t(plan.now_us());

  OperatorPtr root = DeserializeNode<LogicalOperator>(context, plan.operators());
  NoteReader notes{plan, make_shuffle_leaf};
  notes.Apply(root);
  LogicalOperator& partial = plan.routed() ? *root->children[0] : *root;
  for (int i = 0; i < plan.exports_size(); ++i) {
    ExportAggregate(partial.expressions[i]->Cast<duckdb::BoundAggregateExpression>(), plan.exports(i));
  }
  MarkFallibleCalls(*root);
  if (join_filters == JoinFilters::kNone) {
    for (OperatorPtr* join : notes.key_filters)
      *join = duckdb::make_uniq<LogicalKeyFilter>((*join)->Cast<duckdb::LogicalComparisonJoin>());
    return root;
  }
  PushJoinFiltersDown(*duckdb::Binder::CreateBinder(context), *root);
  for (OperatorPtr* join : notes.key_filters) ImplementKeyFilter(*join);
  return root;
}

}  // namespace varve::sql

#include "exec/fragment/runner.h"

#include <duckdb/execution/operator/join/physical_join.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include <stop_token>

#include "embedded/instance.h"
#include "exec/flat/operators.h"
#include "sql/fragment/fragment_plan.h"
#include "sql/short_cuts.h"
#include "sql/wire/set_cutter.h"

namespace varve::exec {
namespace {

using duckdb::DataChunk;
using duckdb::ExecutionContext;
using duckdb::GlobalOperatorState;
using duckdb::OperatorState;
using duckdb::PhysicalOperator;
using duckdb::PhysicalOperatorType;

// A run may always grow by this much, however full the worker is.
constexpr uint64_t kLeastRunMemory = 16 << 20;

// The probing half of a join that was built earlier, perhaps in another plan. Probing only reads the join's state.
class Probe : public PhysicalOperator {
 public:
  Probe(duckdb::PhysicalPlan& plan, const PhysicalOperator& join, PhysicalOperator& input)
      : PhysicalOperator(plan, PhysicalOperatorType::EXTENSION, join.types, join.estimated_cardinality), join_(join) {
    children.push_back(input);
  }

  duckdb::unique_ptr<OperatorState> GetOperatorState(ExecutionContext& context) const override {
    return join_.GetOperatorState(context);
  }
  duckdb::OperatorResultType Execute(ExecutionContext& context, DataChunk& input, DataChunk& output,
                                     GlobalOperatorState& global, OperatorState& state) const override {
    return join_.Execute(context, input, output, global, state);
  }
  duckdb::OperatorFinalizeResultType FinalExecute(ExecutionContext& context, DataChunk& output,
                                                  GlobalOperatorState& global, OperatorState& state) const override {
    return join_.FinalExecute(context, output, global, state);
  }
  bool RequiresFinalExecute() const override { return join_.RequiresFinalExecute(); }
  duckdb::OrderPreservationType OperatorOrder() const override { return join_.OperatorOrder(); }

 private:
  const PhysicalOperator& join_;
};

void PrefetchScans(const PhysicalOperator& op, const ScanEnvironment& environment) {
  if (op.type == PhysicalOperatorType::TABLE_SCAN) {
    PrefetchFiles(op.Cast<duckdb::PhysicalTableScan>(), environment);
  }
  for (const PhysicalOperator& child : op.children) PrefetchScans(child, environment);
}

// DuckDB would keep a partial aggregate's table until the next run.
void DropSinkStates(PhysicalOperator& op) {
  op.sink_state.reset();
  op.op_state.reset();
  for (PhysicalOperator& child : op.children) DropSinkStates(child);
}

// Whether it gives the same rows in every run. Leaves that read another operator's state do not.
bool IsConstant(const PhysicalOperator& op) {
  if (const sql::pb::ShuffleRead* read = AsShuffleLeaf(op)) return read->whole();
  if (op.children.empty()) {
    return op.type == PhysicalOperatorType::TABLE_SCAN || op.type == PhysicalOperatorType::COLUMN_DATA_SCAN;
  }
  for (const PhysicalOperator& child : op.children) {
    if (!IsConstant(child)) return false;
  }
  return true;
}

bool HasProbingHalf(const PhysicalOperator& op) {
  return op.type == PhysicalOperatorType::HASH_JOIN &&
         !duckdb::PropagatesBuildSide(op.Cast<duckdb::PhysicalJoin>().join_type);
}

// A join that has spilled defers rows to a second pass, which a Probe never runs. DuckDB tells only through its
// progress, which it then counts in partitions.
bool HasSpilled(duckdb::ClientContext& context, const PhysicalOperator& join) {
  if (join.type != PhysicalOperatorType::HASH_JOIN) return false;
  return join.GetProgress(context, *join.GetGlobalSourceState(context)).total != 1;
}

// DuckDB's window cuts its input into as many parts as its estimate calls for, and each part has a high fixed cost.
void EstimateWindowsByPartition(duckdb::LogicalOperator& plan, int partitions) {
  sql::ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    if (op.type == duckdb::LogicalOperatorType::LOGICAL_WINDOW) op.estimated_cardinality /= std::max(partitions, 1);
  });
}

}  // namespace

Runner::Runner(bool may_hold_partitions, const RunnerSetup& setup)
    : setup_(setup),
      connection_(setup.database),
      environment_(duckdb::make_shared_ptr<ScanEnvironment>(setup.scanner, setup.reads)),
      shuffle_reading_{.session = setup.shuffles, .cancel = &setup.reads->cancel},
      statement_(duckdb::make_shared_ptr<duckdb::PreparedStatementData>(duckdb::StatementType::SELECT_STATEMENT)),
      routed_(setup.plan.routed()) {
  duckdb::ClientContext& context = *connection_.context;
  context.registered_state->Insert(ScanEnvironment::kKey, environment_);
  context.transaction.SetAutoCommit(false);  // One transaction, and so one now(), for all runs.

  sql::OperatorPtr plan =
      sql::DecodePlan(context, setup.plan, std::bind_front(MakeShuffleLeaf, std::cref(shuffle_reading_)));
  if (setup.shuffles) EstimateWindowsByPartition(*plan, setup.shuffles->task().partitions_size());
  if (setup.rewrite) setup.rewrite(plan);
  sql::CutSets(setup.plan, *plan);
  holds_partitions_ =
      may_hold_partitions && setup.plan.fused() && setup.plan.driven_by_partitions() && flat::UseOperators(plan);
  if (holds_partitions_) sql::NoteTaken("flat_operators");
  statement_->physical_plan = duckdb::PhysicalPlanGenerator(context).Plan(std::move(plan));
  duckdb::PhysicalPlan& physical = *statement_->physical_plan;
  output_ = routed_ ? &physical.Make<ShuffleSink>(physical.Root(), *setup.shuffles, setup.plan)
                    : &physical.Make<sql::BatchSink>(physical.Root());
  root_ = &physical.Make<sql::AfterSinks>(std::vector<PhysicalOperator*>{output_});
  if (!setup.plan.driven_by_partitions()) {
    PhysicalOperator* leaf = output_;
    while (!leaf->children.empty()) leaf = &leaf->children[0].get();
    driving_scan_ = &leaf->Cast<duckdb::PhysicalTableScan>();
  }

  statement_->types = root_->types;
  statement_->names = {"done"};
  statement_->properties.bound_all_parameters = true;
  statement_->unbound_statement = duckdb::make_uniq<duckdb::SelectStatement>();  // Required, and never used.
}

Runner::Runner(const RunnerSetup& setup, std::shared_ptr<Runner> builder, bool may_hold_partitions)
    : Runner(may_hold_partitions, setup) {
  builder_ = std::move(builder);
  joins_may_spill_ = false;
  if (!driving_scan_) {
    SharePartitionJoins(*output_);
    return;
  }
  ShareJoins(*output_);
  if (builder_) driving_scan_->dynamic_filters = builder_->driving_scan_->dynamic_filters;
}

// Each join on the way to the driving scan.
void Runner::ShareJoins(PhysicalOperator& parent) {
  if (parent.children.empty()) return;
  if (parent.children[0].get().children.size() == 2) Share(parent.children[0]);
  ShareJoins(parent.children[0]);
}

// Each join of a partition to a side that is always the same.
void Runner::SharePartitionJoins(PhysicalOperator& parent) {
  for (auto& child : parent.children) {
    PhysicalOperator& op = child;
    // These keep references to their children, and run them in ways of their own.
    if (op.type == PhysicalOperatorType::LEFT_DELIM_JOIN || op.type == PhysicalOperatorType::RIGHT_DELIM_JOIN ||
        op.type == PhysicalOperatorType::CTE || op.type == PhysicalOperatorType::RECURSIVE_CTE || IsConstant(op)) {
      continue;
    }
    if (HasProbingHalf(op) && IsConstant(op.children[1])) Share(child);
    SharePartitionJoins(child);
  }
}

// Replaces it by a probe of the builder's.
void Runner::Share(std::reference_wrapper<PhysicalOperator>& join) {
  joins_.push_back(builder_ ? builder_->joins_.at(joins_.size()) : &join.get());
  join = statement_->physical_plan->Make<Probe>(*joins_.back(), join.get().children[0].get());
}

void Runner::PrefetchJoins() const {
  for (const PhysicalOperator* join : joins_) PrefetchScans(join->children[1], *environment_);
}

bool Runner::BuildJoins() {
  if (joins_.empty()) return true;
  Execute(statement_->physical_plan->Make<sql::AfterSinks>(joins_));
  for (PhysicalOperator* join : joins_) DropSinkStates(join->children[1]);
  if (std::ranges::none_of(joins_, [&](auto* join) { return HasSpilled(*connection_.context, *join); })) return true;
  for (PhysicalOperator* join : joins_) join->sink_state.reset();
  return false;
}

// Only joins that drop every row say so, and every operator above a driving scan passes that on.
bool Runner::JoinsMatchNothing() const {
  return std::ranges::any_of(joins_, [](const PhysicalOperator* join) {
    return join->sink_state->state == duckdb::SinkFinalizeType::NO_OUTPUT_POSSIBLE;
  });
}

Runner::Result Runner::Run(columns::UnitSource& units, const Limits& limits, sql::Overflow* overflow) {
  if (!driving_scan_) {
    const std::optional<columns::Unit> unit = units.Next();
    if (!unit) return {};
    return RunPartition(setup_.shuffles->task().partitions().at(static_cast<int>(unit->row_group)), overflow);
  }
  if (JoinsMatchNothing()) {
    while (units.Next()) environment_->reads->cancel.ThrowIfCanceled();
    return {};
  }
  const duckdb::BufferManager& memory = duckdb::BufferManager::GetBufferManager(*connection_.context);
  const uint64_t memory_limit = std::max<uint64_t>(memory.GetMaxMemory() / 4, memory.GetUsedMemory() + kLeastRunMemory);
  uint64_t scanned_rows = 0;
  environment_->next_unit = [&](uint64_t rows) -> std::optional<columns::Unit> {
    scanned_rows = rows;
    // Ending a partial aggregate early is far cheaper than spilling it.
    if (rows > 0 && !joins_may_spill_ && memory.GetUsedMemory() > memory_limit) return std::nullopt;
    const bool has_room = rows < limits.rows && (routed_ || output_->Cast<sql::BatchSink>().bytes() < limits.bytes);
    return has_room ? units.Next() : std::nullopt;
  };
  Result result = RunPlan(overflow);
  result.rows = scanned_rows;
  return result;
}

Runner::Result Runner::RunPartition(const pb::Partition& partition, sql::Overflow* overflow) {
  if (spilling_) return spilling_->RunPartition(partition, overflow);
  shuffle_reading_.partition = partition;
  try {
    return RunPlan(overflow);
  } catch (const Error& error) {
    if (!holds_partitions_ || error.code() != sqlstate::kOutOfMemory) throw;
  }
  DropSinkStates(*output_);
  if (routed_) output_->Cast<ShuffleSink>().Discard();
  if (overflow) overflow->Clear();
  const std::shared_ptr<Runner> not_owned(std::shared_ptr<Runner>(), this);
  spilling_ = std::make_unique<Runner>(setup_, not_owned, false);
  return spilling_->RunPartition(partition, overflow);
}

Runner::Result Runner::RunPlan(sql::Overflow* overflow) {
  if (!routed_) output_->Cast<sql::BatchSink>().set_overflow(overflow);
  Execute(*root_);
  Result result;
  if (routed_) {
    result.batch = output_->Cast<ShuffleSink>().Finish().SerializeAsString();
    result.bytes = result.batch.size();
  } else {
    result.bytes = output_->Cast<sql::BatchSink>().bytes();
    result.batch = output_->Cast<sql::BatchSink>().TakeBatch();
  }
  DropSinkStates(*output_);
  return result;
}

void Runner::Execute(PhysicalOperator& root) {
  duckdb::ClientContext& context = *connection_.context;
  const Cancellation& cancel = environment_->reads->cancel;
  statement_->physical_plan->SetRoot(root);
  duckdb::vector<duckdb::Value> no_parameters;
  const auto pending =
      duckdb::PreparedStatement(connection_.context, statement_, "", {}).PendingQuery(no_parameters, false);
  if (pending->HasError()) throw embedded::ToError(pending->GetErrorObject());
  // Only now, because starting a query forgets earlier interrupts.
  const std::stop_callback interrupt(cancel.token(), [&] { context.Interrupt(); });
  const auto result = pending->Execute();
  if (!result->HasError()) return;
  cancel.ThrowIfCanceled();
  throw embedded::ToError(result->GetErrorObject());
}

}  // namespace varve::exec

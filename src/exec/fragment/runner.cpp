#include "exec/fragment/runner.h"

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parser/statement/select_statement.hpp>

#include <algorithm>
#include <stop_token>

#include "sql/kernel.h"
#include "sql/split/fragment_plan.h"

namespace varve::exec {
namespace {

using duckdb::DataChunk;
using duckdb::ExecutionContext;
using duckdb::GlobalOperatorState;
using duckdb::OperatorState;
using duckdb::PhysicalOperator;

// The probing half of a join that was built earlier, perhaps in another plan. Probing only reads the join's state.
class Probe : public PhysicalOperator {
 public:
  Probe(duckdb::PhysicalPlan& plan, const PhysicalOperator& join, PhysicalOperator& input)
      : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, join.types, join.estimated_cardinality),
        join_(join) {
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
  if (op.type == duckdb::PhysicalOperatorType::TABLE_SCAN) {
    PrefetchFiles(op.Cast<duckdb::PhysicalTableScan>(), environment);
  }
  for (const PhysicalOperator& child : op.children) PrefetchScans(child, environment);
}

// DuckDB would keep a partial aggregate's table until the next run.
void DropSinkStates(PhysicalOperator& op) {
  op.sink_state.reset();
  for (PhysicalOperator& child : op.children) DropSinkStates(child);
}

}  // namespace

Runner::Runner(duckdb::DatabaseInstance& database, FileScanner& scanner, const sql::pb::FragmentPlan& plan,
               std::shared_ptr<cache::ReadContext> reads, std::shared_ptr<Runner> builder)
    : builder_(std::move(builder)),
      connection_(database),
      environment_(duckdb::make_shared_ptr<ScanEnvironment>(scanner, std::move(reads))),
      statement_(duckdb::make_shared_ptr<duckdb::PreparedStatementData>(duckdb::StatementType::SELECT_STATEMENT)) {
  duckdb::ClientContext& context = *connection_.context;
  context.registered_state->Insert(ScanEnvironment::kKey, environment_);
  context.transaction.SetAutoCommit(false);  // One transaction, and so one now(), for all runs.

  statement_->physical_plan = duckdb::PhysicalPlanGenerator(context).Plan(sql::DecodePlan(context, plan));
  duckdb::PhysicalPlan& physical = *statement_->physical_plan;
  output_ = &physical.Make<sql::BatchSink>(physical.Root()).Cast<sql::BatchSink>();
  root_ = &physical.Make<sql::AfterSinks>(std::vector<PhysicalOperator*>{output_});
  ShareJoins(*output_);

  statement_->types = root_->types;
  statement_->names = {"done"};
  statement_->properties.bound_all_parameters = true;
  statement_->unbound_statement = duckdb::make_uniq<duckdb::SelectStatement>();  // Required, and never used.
}

// Replaces each join on the way to the driving scan by a probe of the builder's.
void Runner::ShareJoins(PhysicalOperator& parent) {
  if (parent.children.empty()) {
    driving_scan_ = &parent.Cast<duckdb::PhysicalTableScan>();
    if (builder_) driving_scan_->dynamic_filters = builder_->driving_scan_->dynamic_filters;
    return;
  }
  PhysicalOperator& child = parent.children[0];
  if (child.children.size() == 2) {
    joins_.push_back(builder_ ? builder_->joins_.at(joins_.size()) : &child);
    parent.children[0] = statement_->physical_plan->Make<Probe>(*joins_.back(), child.children[0].get());
  }
  ShareJoins(parent.children[0]);
}

void Runner::PrefetchJoins() const {
  for (const PhysicalOperator* join : joins_) PrefetchScans(join->children[1], *environment_);
}

void Runner::BuildJoins() {
  if (!joins_.empty()) Execute(statement_->physical_plan->Make<sql::AfterSinks>(joins_));
}

// Only joins that drop every row say so, and every operator above them passes that on.
bool Runner::JoinsMatchNothing() const {
  return std::ranges::any_of(joins_, [](const PhysicalOperator* join) {
    return join->sink_state->state == duckdb::SinkFinalizeType::NO_OUTPUT_POSSIBLE;
  });
}

Runner::Result Runner::Run(UnitSource& units, const Limits& limits) {
  Result result;
  if (JoinsMatchNothing()) {
    while (units.Next()) environment_->reads->cancel.ThrowIfCanceled();
    return result;
  }
  environment_->next_unit = [&](uint64_t rows) {
    result.rows = rows;
    return rows < limits.rows && output_->bytes() < limits.bytes ? units.Next() : std::nullopt;
  };
  Execute(*root_);
  result.batch = output_->TakeBatch();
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
  if (pending->HasError()) throw sql::ToError(pending->GetErrorObject());
  // Only now, because starting a query forgets earlier interrupts.
  const std::stop_callback interrupt(cancel.token(), [&] { context.Interrupt(); });
  const auto result = pending->Execute();
  if (!result->HasError()) return;
  cancel.ThrowIfCanceled();
  throw sql::ToError(result->GetErrorObject());
}

}  // namespace varve::exec

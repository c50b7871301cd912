#include "sql/plan/execution.h"

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/statement/select_statement.hpp>

#include "sql/expression_repairs.h"
#include "sql/plan/pruning.h"
#include "sql/split/plan_tree.h"

namespace varve::sql {
namespace {

void DescribeTree(duckdb::LogicalOperator& node, size_t depth, std::vector<std::string>& lines) {
  lines.push_back(std::string(2 * depth, ' ') + DescribeOperator(node));
  for (const auto& child : node.children) DescribeTree(*child, depth + 1, lines);
}

}  // namespace

Execution::Execution(Workspace& workspace, BoundQuery query) : workspace_(workspace), query_(std::move(query)) {
  RepairForOptimizer(workspace_.connection(), *query_.plan);
  query_.plan = duckdb::Optimizer(*query_.binder, workspace_.connection()).Optimize(std::move(query_.plan));
  if (query_.before_pruning) query_.before_pruning(*query_.plan);
  PruneScans(*query_.plan);
  fragments_ = Split(*query_.binder, query_.plan, workspace_.split());
  RepairForEvaluation(*query_.plan);
}

Execution::~Execution() {
  workspace_.connection().Interrupt();  // Or DuckDB would finish the queued tasks before it drops them.
  workspace_.connection().CancelTransaction();
}

std::vector<std::string> Execution::DescribeCoordinatorPlan() const {
  std::vector<std::string> lines = {"On the coordinator"};
  DescribeTree(*query_.plan, 1, lines);
  return lines;
}

void Execution::Start() {
  duckdb::ClientContext& connection = workspace_.connection();
  const auto prepared = duckdb::make_shared_ptr<duckdb::PreparedStatementData>(duckdb::StatementType::SELECT_STATEMENT);
  prepared->names = query_.names;
  prepared->types = query_.types;
  prepared->properties.allow_stream_result = true;
  prepared->unbound_statement = duckdb::make_uniq<duckdb::SelectStatement>();  // Required, and never looked at.
  prepared->physical_plan = duckdb::PhysicalPlanGenerator(connection).Plan(std::move(query_.plan));

  const std::shared_ptr<Exchange>& exchange = workspace_.state().context.exchange;
  if (!exchange) throw Error(sqlstate::kNotSupported, "this PIVOT needs an IN list to be described before it runs");
  fragments_->Start(*exchange);

  duckdb::vector<duckdb::Value> no_values;
  pending_ = duckdb::PreparedStatement(connection.shared_from_this(), prepared, "", {}).PendingQuery(no_values);
  if (pending_->HasError()) pending_->ThrowError();
  workspace_.ThrowIfCanceled();  // Starting a query clears an earlier interrupt.
}

duckdb::unique_ptr<duckdb::DataChunk> Execution::Next() {
  if (finished_) return nullptr;
  if (!result_) result_ = pending_->Execute();
  auto chunk = result_->HasError() ? nullptr : result_->Fetch();
  if (result_->HasError()) result_->ThrowError();
  finished_ = !chunk;
  return chunk;
}

}  // namespace varve::sql

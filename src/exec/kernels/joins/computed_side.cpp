#include "exec/kernels/joins/computed_side.h"

#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <stop_token>

#include "embedded/instance.h"

namespace varve::exec::kernels {
namespace {

// Only names the projection's columns, which nothing refers to.
constexpr duckdb::idx_t kUnusedTableIndex = UINT32_MAX;

}  // namespace

void StreamSide(duckdb::Connection& connection, sql::kernels::Relation& relation, const Cancellation& cancel,
                absl::FunctionRef<void(duckdb::DataChunk&)> take) {
  duckdb::ClientContext& context = *connection.context;
  sql::OperatorPtr plan = std::move(*relation.subplan);
  sql::PutAbove(plan, duckdb::make_uniq<duckdb::LogicalProjection>(kUnusedTableIndex, std::move(relation.computed)));
  const auto statement =
      duckdb::make_shared_ptr<duckdb::PreparedStatementData>(duckdb::StatementType::SELECT_STATEMENT);
  statement->physical_plan = duckdb::PhysicalPlanGenerator(context).Plan(std::move(plan));
  statement->types = relation.types;
  statement->names.resize(relation.types.size());
  statement->properties.bound_all_parameters = true;
  statement->properties.allow_stream_result = true;
  statement->unbound_statement = duckdb::make_uniq<duckdb::SelectStatement>();  // Required, and never used.

  duckdb::vector<duckdb::Value> no_parameters;
  const auto pending = duckdb::PreparedStatement(connection.context, statement, "", {}).PendingQuery(no_parameters);
  if (pending->HasError()) throw embedded::ToError(pending->GetErrorObject());
  // Only now, because starting a query forgets earlier interrupts.
  const std::stop_callback interrupt(cancel.token(), [&] { context.Interrupt(); });
  const auto result = pending->Execute();
  while (const auto chunk = result->HasError() ? nullptr : result->Fetch()) take(*chunk);
  cancel.ThrowIfCanceled();
  if (result->HasError()) throw embedded::ToError(result->GetErrorObject());
}

std::unique_ptr<duckdb::ColumnDataCollection> ComputeSide(duckdb::Connection& connection,
                                                          sql::kernels::Relation& relation,
                                                          const Cancellation& cancel) {
  auto rows =
      std::make_unique<duckdb::ColumnDataCollection>(duckdb::BufferAllocator::Get(*connection.context), relation.types);
  duckdb::LogicalOperator& plan = **relation.subplan;
  if (plan.type == duckdb::LogicalOperatorType::LOGICAL_CHUNK_GET && plan.types.size() == relation.types.size()) {
    // The values of a long IN list.
    rows->Combine(*plan.Cast<duckdb::LogicalColumnDataGet>().collection);
  } else {
    StreamSide(connection, relation, cancel, [&](duckdb::DataChunk& chunk) { rows->Append(chunk); });
  }
  return rows;
}

}  // namespace varve::exec::kernels

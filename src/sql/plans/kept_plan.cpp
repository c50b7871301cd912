#include "sql/plans/kept_plan.h"

#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <deque>

#include "sql/fragment/narrowed_scan.h"
#include "sql/logical/plan_copy.h"

namespace varve::sql {
namespace {

constexpr size_t kBytesPerOperator = 512;
constexpr size_t kBytesPerScan = 2048;
constexpr size_t kBytesPerTableColumn = 256;
constexpr size_t kBytesPerExpression = 160;

std::vector<std::shared_ptr<const catalog::Table>>& BoundTablesOf(Workspace& workspace) {
  return workspace.connection().registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables;
}

size_t BytesOf(const duckdb::Expression& expression) {
  size_t parts = 0;
  duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                [&](const duckdb::Expression& part) { parts += BytesOf(part); });
  return parts == 0 ? kBytesPerExpression : parts + sizeof(duckdb::BoundFunctionExpression);
}

// Columns that no scan reads would be half of a plan's memory, and of the work of copying it.
OperatorPtr NarrowCopyOf(duckdb::LogicalOperator& plan) {
  std::deque<NarrowedScan> narrowed;
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    if (AsTableScan(op)) narrowed.emplace_back(op.Cast<duckdb::LogicalGet>());
  });
  return CopyPlan(plan);
}

}  // namespace

std::optional<KeptPlan> KeptPlan::Of(Workspace& workspace, const BoundQuery& query, const TableReads& reads,
                                     std::vector<OpenUse> uses) {
  const memory::WorkingFor shared(memory::kNobody);
  KeptPlan kept;
  kept.query_ = {.plan = NarrowCopyOf(*query.plan),
                 .names = query.names,
                 .types = query.types,
                 .has_branch_subquery = query.has_branch_subquery,
                 .premises = query.premises};
  if (!kept.query_.plan) return std::nullopt;
  kept.reads_ = reads.WithoutFiles();
  const auto tables = kept.reads_.TablesIn(*workspace.state().context.snapshot).value();
  for (const auto& table : BoundTablesOf(workspace)) {
    const auto found = std::ranges::find(tables, table);
    if (!table || found == tables.end()) return std::nullopt;
    kept.slots_.emplace_back(found - tables.begin(), MostRows(table->row_count()));
  }
  kept.table_indexes_ = query.binder->GenerateTableIndex();
  kept.uses_ = std::move(uses);
  if (workspace.state().stability.reads_today) kept.today_ = workspace.Today();
  kept.result_lengths_ = workspace.state().result_lengths;
  kept.borrows_ = workspace.state().borrows;
  kept.bytes_ = kept.reads_.bytes();
  ForEachOperator(*kept.query_.plan, [&](duckdb::LogicalOperator& op) {
    kept.bytes_ += kBytesPerOperator;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op,
                                                         [&](ExpressionPtr* root) { kept.bytes_ += BytesOf(**root); });
    TableScanData* data = AsTableScan(op);
    if (data == nullptr) return;
    kept.bytes_ += kBytesPerScan + kBytesPerTableColumn * data->scan.columns_size();
    data->table = nullptr;
    data->entry = nullptr;
    op.Cast<duckdb::LogicalGet>().function.get_bind_info = nullptr;
  });
  return kept;
}

std::optional<BoundQuery> KeptPlan::CopyFor(Workspace& workspace) const {
  StatementState& state = workspace.state();
  if (today_ && *today_ != workspace.Today()) return std::nullopt;
  const auto tables = reads_.TablesIn(*state.context.snapshot);
  if (!tables) return std::nullopt;
  auto& bound = BoundTablesOf(workspace);
  bound.clear();
  for (const Slot& slot : slots_) {
    if (MostRows(bound.emplace_back(tables->at(slot.lookup))->row_count()) != slot.most_rows) return std::nullopt;
  }
  if (!std::ranges::all_of(query_.premises, [&](const auto& holds) { return holds(workspace); })) return std::nullopt;

  BoundQuery query{.binder = duckdb::Binder::CreateBinder(workspace.connection()),
                   .plan = CopyPlan(*query_.plan),
                   .names = query_.names,
                   .types = query_.types,
                   .is_optimized = true,
                   .has_branch_subquery = query_.has_branch_subquery};
  while (query.binder->GenerateTableIndex() < table_indexes_) {
  }
  ForEachOperator(*query.plan, [&](duckdb::LogicalOperator& op) {
    TableScanData* data = AsTableScan(op);
    if (data == nullptr) return;
    data->table = tables->at(slots_.at(data->slot).lookup);
    // Or a table that has grown would seem to be filtered.
    if (op.estimated_cardinality == data->scan.estimated_rows()) op.estimated_cardinality = data->table->row_count();
    data->scan.set_estimated_rows(data->table->row_count());
  });
  state.stability.reads_today |= today_.has_value();
  state.result_lengths = result_lengths_;
  state.borrows |= borrows_;
  state.tables_read.insert_range(reads_.TablesAt(state.context.snapshot->version()));
  return query;
}

}  // namespace varve::sql

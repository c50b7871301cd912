#include "sql/run/shared_rows.h"

#include <absl/container/flat_hash_set.h>
#include <duckdb/main/client_context.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <fmt/ranges.h>

#include "catalog/files/masked_file.h"
#include "sql/bind/changed_files.h"
#include "sql/hidden_columns.h"
#include "sql/logical/plan_tree.h"
#include "sql/logical/statement_state.h"
#include "sql/prune/pruning.h"
#include "sql/short_cuts.h"

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using Files = std::vector<catalog::LiveFile>;
using enum duckdb::LogicalOperatorType;

// A scan with the filters and projections above it.
struct Side {
  duckdb::LogicalGet* scan = nullptr;
  std::vector<std::string> steps;  // Two sides that have the same give the same rows for the same file.
};

// Its columns are named by their places among `input`, since each side has its own table indexes.
std::string Describe(ExpressionPtr expression, const Bindings& input) {
  duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
      expression, [&](duckdb::BoundColumnRefExpression& column, ExpressionPtr&) {
        column.binding = {0, static_cast<duckdb::idx_t>(std::ranges::find(input, column.binding) - input.begin())};
      });
  ForgetWording(*expression);
  return SerializeNode(*expression);
}

std::optional<Side> SideOfScan(duckdb::LogicalGet& get, const ChangeScan* change) {
  const TableScanData& data = *AsTableScan(get);
  if (!data.table || data.table->definition().options.has_row_rule()) return std::nullopt;
  if (change && change->table->definition().id == data.table->definition().id) return std::nullopt;
  const auto describe_column = [&](duckdb::column_t index) {
    const catalog::pb::Column column = ColumnAt(data.scan, index).value_or(catalog::pb::Column());
    return fmt::format("{} {} {} {} {}", column.id(), column.measure(), column.type(), column.has_absent_value(),
                       column.absent_value());
  };
  Side side{&get, {fmt::format("scan {}", get.projection_ids)}};
  for (const duckdb::ColumnIndex& column : get.GetColumnIds()) {
    if (column.HasChildren()) return std::nullopt;
    side.steps.push_back(describe_column(column.GetPrimaryIndex()));
  }
  for (const auto& [index, filter] : get.table_filters.filters) {
    const duckdb::BoundReferenceExpression column(get.GetColumnType(duckdb::ColumnIndex(index)), 0);
    ExpressionPtr condition = filter->ToExpression(column);
    if (condition->IsVolatile()) return std::nullopt;
    side.steps.push_back(describe_column(index));
    side.steps.push_back(Describe(std::move(condition), {}));
  }
  return side;
}

std::optional<Side> SideOf(LogicalOperator& op, const ChangeScan* change) {
  if (AsTableScan(op) != nullptr) return SideOfScan(op.Cast<duckdb::LogicalGet>(), change);
  if (op.type != LOGICAL_FILTER && op.type != LOGICAL_PROJECTION) return std::nullopt;
  std::optional<Side> side = SideOf(*op.children[0], change);
  if (!side) return std::nullopt;
  side->steps.push_back(op.type == LOGICAL_FILTER
                            ? fmt::format("filter {}", op.Cast<duckdb::LogicalFilter>().projection_map)
                            : "project");
  for (const Bindings input = op.children[0]->GetColumnBindings(); const ExpressionPtr& expression : op.expressions) {
    if (expression->IsVolatile()) return std::nullopt;
    side->steps.push_back(Describe(expression->Copy(), input));
  }
  return side;
}

bool ShareData(const Files& files, const Files& others) {
  absl::flat_hash_set<catalog::FileId> ids;
  for (const catalog::LiveFile& other : others) ids.insert(catalog::DataId(other.file));
  return std::ranges::any_of(files, [&](const auto& live) { return ids.contains(catalog::DataId(live.file)); });
}

Files Without(Files files, const Files& others) {
  absl::flat_hash_set<catalog::FileId> ids;
  for (const catalog::LiveFile& other : others) ids.insert(other.file.id());
  std::erase_if(files, [&](const catalog::LiveFile& live) { return ids.contains(live.file.id()); });
  return WithoutSharedRows(std::move(files), others);
}

// The scan loses its table, so that no summary, copy or held content can stand in for it.
void ReadJust(duckdb::ClientContext& connection, duckdb::LogicalGet& get, const Files& files) {
  TableScanData& data = *AsTableScan(get);
  auto& bound = connection.registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables;
  data.slot = bound.size();
  bound.emplace_back();
  data.files_pruned = data.table->file_count() - files.size();
  data.table = nullptr;
  data.scan.clear_summary_needs();
  data.scan.set_estimated_rows(0);
  for (const catalog::LiveFile& live : files) {
    *data.scan.add_files() = live.file;
    data.scan.set_estimated_rows(data.scan.estimated_rows() + live.file.row_count());
  }
}

Files MatchingFiles(duckdb::ClientContext& connection, LogicalOperator& side, duckdb::LogicalGet& get) {
  PruneScans(connection, side, /*enabled=*/true, std::nullopt);
  TableScanData& data = *AsTableScan(get);
  data.unlisted.reset();
  return data.table->Prune(std::exchange(data.conditions, std::nullopt).value());
}

}  // namespace

void LeaveOutSharedRows(duckdb::ClientContext& connection, LogicalOperator& plan) {
  const ChangeScan* change = StatementState::Find(connection)->context.change.get();
  ForEachOperator(plan, [&](LogicalOperator& op) {
    if (op.type != LOGICAL_EXCEPT) return;
    const std::optional<Side> left = SideOf(*op.children[0], change);
    const std::optional<Side> right = SideOf(*op.children[1], change);
    if (!left || !right || left->steps != right->steps) return;
    const Files of_left = MatchingFiles(connection, *op.children[0], *left->scan);
    const Files of_right = MatchingFiles(connection, *op.children[1], *right->scan);
    if (!ShareData(of_left, of_right)) return;
    NoteTaken("shared_rows");
    ReadJust(connection, *left->scan, Without(of_left, of_right));
    if (op.Cast<duckdb::LogicalSetOperation>().setop_all)
      ReadJust(connection, *right->scan, Without(of_right, of_left));
  });
}

}  // namespace varve::sql

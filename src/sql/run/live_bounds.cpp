#include "sql/run/live_bounds.h"

#include <duckdb/function/aggregate/distributive_function_utils.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <map>
#include <ranges>

#include "embedded/order_key.h"
#include "sql/logical/plan_tree.h"
#include "sql/run/execution.h"

namespace varve::sql {
namespace {

// Both are NULL if a column has no value.
using Bounds = std::map<catalog::ColumnId, std::pair<duckdb::Value, duckdb::Value>>;

class BoundedTable final : public catalog::Table {
 public:
  BoundedTable(std::shared_ptr<const Table> table, Bounds bounds)
      : table_(std::move(table)), bounds_(std::move(bounds)) {}

  const catalog::TableDefinition& definition() const override { return table_->definition(); }
  std::optional<catalog::Version> last_change() const override { return table_->last_change(); }
  uint64_t row_count() const override { return table_->row_count(); }
  uint64_t file_count() const override { return table_->file_count(); }
  const catalog::TableFiles& files() const override { return table_->files(); }
  std::vector<catalog::LiveFile> Prune(const catalog::Predicate& predicate) const override {
    return table_->Prune(predicate);
  }

  catalog::pb::ColumnStats Summarize(catalog::ColumnId column) const override {
    catalog::pb::ColumnStats stats = table_->Summarize(column);
    const auto found = bounds_.find(column);
    if (found == bounds_.end()) return stats;
    stats.clear_min();
    stats.clear_max();
    if (const auto& [min, max] = found->second; !min.IsNull()) {
      stats.set_min(embedded::OrderKey(min));
      stats.set_max(embedded::OrderKey(max));
    }
    return stats;
  }

 private:
  const std::shared_ptr<const Table> table_;
  const Bounds bounds_;
};

void FindScans(OperatorPtr& op, std::vector<OperatorPtr*>& scans) {
  if (const TableScanData* data = AsTableScan(*op); data != nullptr && data->table) scans.push_back(&op);
  for (OperatorPtr& child : op->children) FindScans(child, scans);
}

std::vector<OperatorPtr*> ScansOf(BoundQuery& query) {
  std::vector<OperatorPtr*> scans;
  FindScans(query.plan, scans);
  return scans;
}

// Those that the scan reads and the optimiser is told the bounds of, with their places in its output.
std::map<catalog::ColumnId, size_t> BoundedColumns(duckdb::LogicalOperator& scan) {
  const TableScanData& data = *AsTableScan(scan);
  const auto& get = scan.Cast<duckdb::LogicalGet>();
  std::map<catalog::ColumnId, size_t> columns;
  for (const auto& [place, column] : std::views::enumerate(get.GetColumnIds())) {
    if (column.IsVirtualColumn()) continue;
    const duckdb::LogicalType& type = get.returned_types[column.GetPrimaryIndex()];
    const catalog::ColumnId id = data.scan.columns(static_cast<int>(column.GetPrimaryIndex())).id();
    if (duckdb::TypeIsIntegral(type.InternalType()) && data.table->Summarize(id).has_min()) columns.emplace(id, place);
  }
  return columns;
}

// Gives the least and the greatest value of each of the BoundedColumns of one of the query's scans.
BoundQuery BoundsQuery(BoundQuery query, size_t scan_number) {
  OperatorPtr scan = std::move(*ScansOf(query).at(scan_number));
  const Expressions columns = ColumnsOf(*scan);
  duckdb::Binder& binder = *query.binder;
  BoundQuery bounds{query.binder};
  Expressions extremes;
  for (const size_t place : BoundedColumns(*scan) | std::views::values) {
    for (const auto& function : {duckdb::MinFunction::GetFunction(), duckdb::MaxFunction::GetFunction()}) {
      extremes.push_back(
          duckdb::FunctionBinder(binder).BindAggregateFunction(function, ListOf(columns[place]->Copy())));
      bounds.names.push_back(function.name);
      bounds.types.push_back(columns[place]->return_type);
    }
  }
  const duckdb::idx_t groups_index = binder.GenerateTableIndex();
  bounds.plan =
      duckdb::make_uniq<duckdb::LogicalAggregate>(groups_index, binder.GenerateTableIndex(), std::move(extremes));
  bounds.plan->children.push_back(std::move(scan));
  PutProjectionAbove(bounds.plan, binder.GenerateTableIndex(), ColumnsOf(*bounds.plan));
  return bounds;
}

Bounds FindBounds(Workspace& workspace, const std::map<catalog::ColumnId, size_t>& columns,
                  std::function<BoundQuery()> bind) {
  Bounds bounds;
  if (columns.empty()) return bounds;
  Execution execution(workspace, std::move(bind));
  execution.Start();
  while (const auto row = execution.Next()) {
    for (const auto& [i, column] : std::views::enumerate(columns | std::views::keys)) {
      bounds[column] = {row->GetValue(2 * i, 0), row->GetValue(2 * i + 1, 0)};
    }
  }
  return bounds;
}

}  // namespace

std::function<BoundQuery()> WithLiveBounds(Workspace& workspace, std::function<BoundQuery()> bind) {
  const auto rebind = [&workspace, bind = std::move(bind)] {
    workspace.ForgetBinding();
    return bind();
  };
  std::vector<std::map<catalog::ColumnId, size_t>> columns;
  BoundQuery first = rebind();
  for (OperatorPtr* scan : ScansOf(first)) columns.push_back(BoundedColumns(**scan));
  std::vector<Bounds> by_scan;
  by_scan.reserve(columns.size());
  for (size_t i = 0; i < columns.size(); ++i) {
    by_scan.push_back(FindBounds(workspace, columns[i], [&] { return BoundsQuery(rebind(), i); }));
  }
  return [&workspace, rebind, by_scan] {
    BoundQuery query = rebind();
    for (const auto& [scan, bounds] : std::views::zip(ScansOf(query), by_scan)) {
      if (bounds.empty()) continue;
      TableScanData& data = *AsTableScan(**scan);
      data.table = std::make_shared<BoundedTable>(data.table, bounds);
      workspace.connection().registered_state->Get<BoundTables>(BoundTables::kKey)->tables.at(data.slot) = data.table;
    }
    return query;
  };
}

}  // namespace varve::sql

#include "sql/split/plan_tree.h"

#include <duckdb/optimizer/join_filter_pushdown_optimizer.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <fmt/ranges.h>

namespace varve::sql {

TableScanData* AsTableScan(duckdb::LogicalOperator& op) {
  if (op.type != duckdb::LogicalOperatorType::LOGICAL_GET) return nullptr;
  auto& get = op.Cast<duckdb::LogicalGet>();
  return get.function.name == kTableScanName ? &get.bind_data->Cast<TableScanData>() : nullptr;
}

uint64_t RowsInFiles(const TableScanData& data) {
  uint64_t rows = 0;
  for (const catalog::pb::DataFile& file : data.scan.files()) rows += file.row_count();
  return rows;
}

void PutAbove(OperatorPtr& op, OperatorPtr parent) {
  parent->children.push_back(std::move(op));
  op = std::move(parent);
}

std::string DescribeOperator(duckdb::LogicalOperator& op) {
  std::vector<std::string> parts = {op.GetName()};
  for (auto& [name, value] : op.ParamsToString()) {
    if (value.empty() || name.starts_with("__")) continue;
    parts.push_back(fmt::format("{}: {}", name, duckdb::StringUtil::Replace(value, "\n", ", ")));
  }
  if (const TableScanData* data = AsTableScan(op); data && !data->scan.driving()) {
    parts.push_back(fmt::format("Files: {}, read by every worker", data->scan.files_size()));
  }
  return fmt::to_string(fmt::join(parts, "  "));
}

void PushJoinFiltersDown(duckdb::Binder& binder, duckdb::LogicalOperator& plan) {
  bool has_join = false;
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    has_join |= op.type == duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN;
  });
  if (!has_join) return;
  duckdb::Optimizer optimizer(binder, binder.context);
  duckdb::JoinFilterPushdownOptimizer(optimizer).VisitOperator(plan);
}

}  // namespace varve::sql

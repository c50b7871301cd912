#include "sql/logical/plan_tree.h"

#include <duckdb/function/function_binder.hpp>
#include <duckdb/optimizer/join_filter_pushdown_optimizer.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <fmt/ranges.h>

#include <algorithm>

namespace varve::sql {

TableScanData* AsTableScan(duckdb::LogicalOperator& op) {
  if (op.type != duckdb::LogicalOperatorType::LOGICAL_GET) return nullptr;
  auto& get = op.Cast<duckdb::LogicalGet>();
  return get.function.name == kTableScanName ? &get.bind_data->Cast<TableScanData>() : nullptr;
}

uint64_t RowsInFiles(const TableScanData& data) {
  if (data.unlisted) return data.unlisted->rows;
  uint64_t rows = 0;
  for (const catalog::pb::DataFile& file : data.scan.files()) rows += file.row_count();
  return rows;
}

void PutAbove(OperatorPtr& op, OperatorPtr parent) {
  parent->children.push_back(std::move(op));
  op = std::move(parent);
}

void PutProjectionAbove(OperatorPtr& op, duckdb::idx_t table_index, Expressions columns) {
  OperatorPtr projection = duckdb::make_uniq<duckdb::LogicalProjection>(table_index, std::move(columns));
  projection->SetEstimatedCardinality(op->estimated_cardinality);
  PutAbove(op, std::move(projection));
  op->ResolveOperatorTypes();
}

Expressions ColumnsOf(duckdb::LogicalOperator& op) {
  op.ResolveOperatorTypes();
  Expressions columns;
  for (const duckdb::ColumnBinding& column : op.GetColumnBindings()) {
    columns.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(op.types[columns.size()], column));
  }
  return columns;
}

Bindings ColumnsUsedBy(const duckdb::Expression& expression) {
  Bindings used;
  duckdb::ExpressionIterator::VisitExpression<duckdb::BoundColumnRefExpression>(expression, [&](const auto& column) {
    if (!std::ranges::contains(used, column.binding)) used.push_back(column.binding);
  });
  return used;
}

void ForgetWording(duckdb::Expression& expression) {
  expression.ClearAlias();
  expression.SetQueryLocation({});
  duckdb::ExpressionIterator::EnumerateChildren(expression, ForgetWording);
}

Expressions ListOf(ExpressionPtr only) {
  Expressions list;
  list.push_back(std::move(only));
  return list;
}

ExpressionPtr Call(duckdb::Binder& binder, const std::string& function, Expressions arguments) {
  duckdb::ErrorData error;
  ExpressionPtr call =
      duckdb::FunctionBinder(binder).BindScalarFunction(DEFAULT_SCHEMA, function, std::move(arguments), error);
  if (!call) error.Throw();
  return call;
}

std::optional<uint64_t> RowsUpToLimit(duckdb::LogicalOperator& op) {
  using duckdb::LimitNodeType;
  uint64_t rows = 0;
  if (op.type == duckdb::LogicalOperatorType::LOGICAL_TOP_N) {
    rows = op.Cast<duckdb::LogicalTopN>().limit + op.Cast<duckdb::LogicalTopN>().offset;
  } else if (op.type == duckdb::LogicalOperatorType::LOGICAL_LIMIT) {
    const auto& limit = op.Cast<duckdb::LogicalLimit>();
    const LimitNodeType offset = limit.offset_val.Type();
    if (limit.limit_val.Type() != LimitNodeType::CONSTANT_VALUE) return std::nullopt;
    if (offset != LimitNodeType::CONSTANT_VALUE && offset != LimitNodeType::UNSET) return std::nullopt;
    rows =
        limit.limit_val.GetConstantValue() + (offset == LimitNodeType::UNSET ? 0 : limit.offset_val.GetConstantValue());
  } else {
    return std::nullopt;
  }
  return std::in_range<int64_t>(rows) ? std::optional(rows) : std::nullopt;
}

void DescribeTree(duckdb::LogicalOperator& op, std::vector<std::string>& lines, size_t depth) {
  std::vector<std::string> parts = {op.GetName()};
  for (auto& [name, value] : op.ParamsToString()) {
    if (value.empty() || name.starts_with("__")) continue;
    parts.push_back(fmt::format("{}: {}", name, duckdb::StringUtil::Replace(value, "\n", ", ")));
  }
  if (const TableScanData* data = AsTableScan(op); data && !data->scan.driving()) {
    parts.push_back(fmt::format("Files: {}, read by every worker", data->scan.files_size()));
  }
  lines.push_back(fmt::format("{:{}}{}", "", 2 * depth, fmt::join(parts, "  ")));
  for (OperatorPtr& child : op.children) DescribeTree(*child, lines, depth + 1);
}

void PushJoinFiltersDown(duckdb::Binder& binder, duckdb::LogicalOperator& plan) {
  bool has_join = false;
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    has_join |= op.type == duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN;
  });
  if (!has_join) return;
  duckdb::Optimizer optimizer(binder, binder.context);
  duckdb::JoinFilterPushdownOptimizer(optimizer).VisitOperator(plan);
  ForEachOperator(plan, [](duckdb::LogicalOperator& op) {
    const TableScanData* data = AsTableScan(op);
    if (data && data->scan.has_hidden_rows()) op.Cast<duckdb::LogicalGet>().dynamic_filters = nullptr;
  });
}

}  // namespace varve::sql

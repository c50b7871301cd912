#include "sql/logical/plan_copy.h"

#include <duckdb/planner/operator/list.hpp>

#include <typeinfo>

namespace varve::sql {
namespace {

using duckdb::LogicalOperator;
using duckdb::make_uniq;

template <typename Part>
duckdb::unique_ptr<Part> Copy(const duckdb::unique_ptr<Part>& part) {
  if constexpr (std::same_as<Part, duckdb::BaseStatistics>) {
    return part ? part->ToUnique() : nullptr;
  } else {
    return part ? part->Copy() : nullptr;
  }
}

duckdb::BoundOrderByNode Copy(const duckdb::BoundOrderByNode& order) { return order.Copy(); }

duckdb::JoinCondition Copy(const duckdb::JoinCondition& condition) {
  duckdb::JoinCondition copy;
  copy.left = Copy(condition.left);
  copy.right = Copy(condition.right);
  copy.comparison = condition.comparison;
  return copy;
}

template <typename Part>
duckdb::vector<Part> Copy(const duckdb::vector<Part>& parts) {
  duckdb::vector<Part> copies;
  copies.reserve(parts.size());
  for (const Part& part : parts) copies.push_back(Copy(part));
  return copies;
}

// Each of these copies what an operator has beyond the fields that all have.

OperatorPtr CopyOwn(const duckdb::LogicalGet& op) {
  if (op.function.name != kTableScanName) return nullptr;
  auto copy = make_uniq<duckdb::LogicalGet>(op.table_index, op.function, Copy(op.bind_data), op.returned_types,
                                            op.names, op.virtual_columns);
  copy->GetMutableColumnIds() = op.GetColumnIds();
  copy->projection_ids = op.projection_ids;
  for (const auto& [column, filter] : op.table_filters.filters) copy->table_filters.filters[column] = Copy(filter);
  return copy;
}

OperatorPtr CopyOwn(const duckdb::LogicalProjection& op) {
  return make_uniq<duckdb::LogicalProjection>(op.table_index, Expressions());
}

OperatorPtr CopyOwn(const duckdb::LogicalFilter& op) {
  auto copy = make_uniq<duckdb::LogicalFilter>();
  copy->projection_map = op.projection_map;
  return copy;
}

OperatorPtr CopyOwn(const duckdb::LogicalAggregate& op) {
  auto copy = make_uniq<duckdb::LogicalAggregate>(op.group_index, op.aggregate_index, Expressions());
  copy->groupings_index = op.groupings_index;
  copy->groups = Copy(op.groups);
  copy->grouping_sets = op.grouping_sets;
  copy->grouping_functions = op.grouping_functions;
  copy->group_stats = Copy(op.group_stats);
  copy->distinct_validity = op.distinct_validity;
  return copy;
}

OperatorPtr WithSidesOf(const duckdb::LogicalJoin& op, duckdb::unique_ptr<duckdb::LogicalJoin> copy) {
  copy->mark_index = op.mark_index;
  copy->left_projection_map = op.left_projection_map;
  copy->right_projection_map = op.right_projection_map;
  copy->join_stats = Copy(op.join_stats);
  return copy;
}

OperatorPtr CopyOwn(const duckdb::LogicalComparisonJoin& op) {
  auto copy = make_uniq<duckdb::LogicalComparisonJoin>(op.join_type, op.type);
  copy->conditions = Copy(op.conditions);
  copy->mark_types = op.mark_types;
  copy->duplicate_eliminated_columns = Copy(op.duplicate_eliminated_columns);
  copy->delim_flipped = op.delim_flipped;
  copy->convert_mark_to_semi = op.convert_mark_to_semi;
  copy->predicate = Copy(op.predicate);
  return WithSidesOf(op, std::move(copy));
}

OperatorPtr CopyOwn(const duckdb::LogicalAnyJoin& op) {
  auto copy = make_uniq<duckdb::LogicalAnyJoin>(op.join_type);
  copy->condition = Copy(op.condition);
  return WithSidesOf(op, std::move(copy));
}

OperatorPtr CopyOwn(const duckdb::LogicalCrossProduct& /*op*/) {
  return make_uniq<duckdb::LogicalCrossProduct>(make_uniq<duckdb::LogicalDummyScan>(0),
                                                make_uniq<duckdb::LogicalDummyScan>(0));
}

OperatorPtr CopyOwn(const duckdb::LogicalOrder& op) {
  auto copy = make_uniq<duckdb::LogicalOrder>(Copy(op.orders));
  copy->projection_map = op.projection_map;
  return copy;
}

// Its dynamic filter is left out: that is state of one run, and does not reach scans on workers.
OperatorPtr CopyOwn(const duckdb::LogicalTopN& op) {
  return make_uniq<duckdb::LogicalTopN>(Copy(op.orders), op.limit, op.offset);
}

OperatorPtr CopyOwn(const duckdb::LogicalLimit& op) {
  auto copy = make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode(), duckdb::BoundLimitNode());
  for (const auto count : {&duckdb::LogicalLimit::limit_val, &duckdb::LogicalLimit::offset_val}) {
    if ((op.*count).Type() == duckdb::LimitNodeType::UNSET) continue;
    if ((op.*count).Type() != duckdb::LimitNodeType::CONSTANT_VALUE) return nullptr;
    (*copy).*count = duckdb::BoundLimitNode::ConstantValue(static_cast<int64_t>((op.*count).GetConstantValue()));
  }
  return copy;
}

OperatorPtr CopyOwn(const duckdb::LogicalDistinct& op) {
  auto copy = make_uniq<duckdb::LogicalDistinct>(Copy(op.distinct_targets), op.distinct_type);
  copy->order_by = Copy(op.order_by);
  return copy;
}

OperatorPtr CopyOwn(const duckdb::LogicalWindow& op) { return make_uniq<duckdb::LogicalWindow>(op.window_index); }
OperatorPtr CopyOwn(const duckdb::LogicalUnnest& op) { return make_uniq<duckdb::LogicalUnnest>(op.unnest_index); }

OperatorPtr CopyOwn(const duckdb::LogicalSetOperation& op) {
  return make_uniq<duckdb::LogicalSetOperation>(op.table_index, op.column_count, nullptr, nullptr, op.type,
                                                op.setop_all, op.allow_out_of_order);
}

OperatorPtr CopyOwn(const duckdb::LogicalMaterializedCTE& op) {
  auto copy = make_uniq<duckdb::LogicalMaterializedCTE>(op.ctename, op.table_index, op.column_count, nullptr, nullptr,
                                                        op.materialize);
  copy->correlated_columns = op.correlated_columns;
  return copy;
}

OperatorPtr CopyOwn(const duckdb::LogicalCTERef& op) {
  auto copy = make_uniq<duckdb::LogicalCTERef>(op.table_index, op.cte_index, op.chunk_types, op.bound_columns,
                                               op.materialized_cte, op.is_recurring);
  copy->correlated_columns = op.correlated_columns;
  return copy;
}

OperatorPtr CopyOwn(const duckdb::LogicalDelimGet& op) {
  return make_uniq<duckdb::LogicalDelimGet>(op.table_index, op.chunk_types);
}

// The values of a long IN list.
OperatorPtr CopyOwn(const duckdb::LogicalColumnDataGet& op) {
  auto rows = make_uniq<duckdb::ColumnDataCollection>(duckdb::Allocator::DefaultAllocator(), op.chunk_types);
  for (duckdb::DataChunk& chunk : op.collection->Chunks()) rows->Append(chunk);
  return make_uniq<duckdb::LogicalColumnDataGet>(op.table_index, op.chunk_types, std::move(rows));
}

OperatorPtr CopyOwn(const duckdb::LogicalExpressionGet& op) {
  duckdb::vector<Expressions> rows;
  for (const Expressions& row : op.expressions) rows.push_back(Copy(row));
  return make_uniq<duckdb::LogicalExpressionGet>(op.table_index, op.expr_types, std::move(rows));
}

OperatorPtr CopyOwn(const duckdb::LogicalDummyScan& op) { return make_uniq<duckdb::LogicalDummyScan>(op.table_index); }

OperatorPtr CopyOwn(const duckdb::LogicalEmptyResult& op) {
  return make_uniq<duckdb::LogicalEmptyResult>(op.return_types, op.bindings);
}

// By the exact class, since a derived one has fields that would be lost.
template <typename... Classes>
OperatorPtr CopyAsOneOf(const LogicalOperator& op) {
  OperatorPtr copy;
  const auto attempt = [&]<typename Class>(std::type_identity<Class>) {
    const bool may_be = Class::TYPE == op.type || Class::TYPE == duckdb::LogicalOperatorType::LOGICAL_INVALID;
    if (may_be && typeid(op) == typeid(Class)) copy = CopyOwn(static_cast<const Class&>(op));
  };
  (attempt(std::type_identity<Classes>()), ...);
  return copy;
}

}  // namespace

OperatorPtr CopyPlan(const LogicalOperator& plan) {
  OperatorPtr copy = CopyAsOneOf<
      duckdb::LogicalGet, duckdb::LogicalProjection, duckdb::LogicalFilter, duckdb::LogicalAggregate,
      duckdb::LogicalComparisonJoin, duckdb::LogicalAnyJoin, duckdb::LogicalCrossProduct, duckdb::LogicalOrder,
      duckdb::LogicalTopN, duckdb::LogicalLimit, duckdb::LogicalDistinct, duckdb::LogicalWindow, duckdb::LogicalUnnest,
      duckdb::LogicalSetOperation, duckdb::LogicalMaterializedCTE, duckdb::LogicalCTERef, duckdb::LogicalDelimGet,
      duckdb::LogicalColumnDataGet, duckdb::LogicalExpressionGet, duckdb::LogicalDummyScan, duckdb::LogicalEmptyResult>(
      plan);
  if (!copy) return nullptr;
  copy->expressions = Copy(plan.expressions);
  copy->types = plan.types;
  copy->estimated_cardinality = plan.estimated_cardinality;
  copy->has_estimated_cardinality = plan.has_estimated_cardinality;
  copy->children.clear();
  for (const OperatorPtr& child : plan.children) {
    if (!copy->children.emplace_back(CopyPlan(*child))) return nullptr;
  }
  return copy;
}

}  // namespace varve::sql

#include "sql/wire/group_table.h"

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <numeric>

namespace varve::sql {
namespace {

using duckdb::DataChunk;

// Makes `to`, from its column `to_first` on, show `count` columns of `from`.
void Show(DataChunk& from, size_t from_first, DataChunk& to, size_t to_first, size_t count) {
  for (size_t i = 0; i < count; ++i) to.data[to_first + i].Reference(from.data[from_first + i]);
  to.SetCardinality(from);
}

}  // namespace

GroupTable::GroupTable(duckdb::ClientContext& connection, const Expressions& groups, const Expressions& calls)
    : allocator_(duckdb::BufferAllocator::Get(connection)), group_count_(groups.size()) {
  Types key_types;
  for (const ExpressionPtr& group : groups) key_types.push_back(group->return_type);
  Types out_types = key_types;
  if (groups.empty()) key_types.emplace_back(duckdb::LogicalType::BOOLEAN);
  keys_.InitializeEmpty(key_types);
  if (groups.empty()) keys_.data[0].Reference(duckdb::Value::BOOLEAN(true));

  Types argument_types;
  duckdb::vector<duckdb::BoundAggregateExpression*> aggregates;
  for (const ExpressionPtr& call : calls) {
    aggregates.push_back(&call->Cast<duckdb::BoundAggregateExpression>());
    for (const ExpressionPtr& argument : aggregates.back()->children) argument_types.push_back(argument->return_type);
    result_types_.push_back(call->return_type);
  }
  out_types.append_range(result_types_);
  arguments_.InitializeEmpty(argument_types);
  out_.InitializeEmpty(out_types);
  table_.emplace(connection, allocator_, key_types, argument_types, aggregates);
}

void GroupTable::Add(DataChunk& rows) {
  Show(rows, 0, keys_, 0, group_count_);
  Show(rows, group_count_, arguments_, 0, arguments_.ColumnCount());
  table_->AddChunk(keys_, arguments_, duckdb::AggregateType::NON_DISTINCT);
}

void GroupTable::AddOnlyGroup() {
  duckdb::Vector addresses(duckdb::LogicalType::POINTER);
  keys_.SetCardinality(1);
  table_->FindOrCreateGroups(keys_, addresses);
}

DataChunk* GroupTable::Next() {
  // The table's own Scan would look each group up again.
  auto& groups = *const_cast<duckdb::PartitionedTupleData&>(table_->GetPartitionedData()).GetPartitions()[0];
  if (!position_) {
    duckdb::vector<duckdb::column_t> columns(keys_.ColumnCount());
    std::ranges::iota(columns, 0);
    groups.InitializeScan(position_.emplace(), std::move(columns),
                          duckdb::TupleDataPinProperties::KEEP_EVERYTHING_PINNED);
    found_keys_.Initialize(allocator_, keys_.GetTypes());
    results_.Initialize(allocator_, result_types_);
  }
  found_keys_.Reset();
  results_.Reset();
  if (!groups.Scan(*position_, found_keys_)) return nullptr;
  results_.SetCardinality(found_keys_);
  duckdb::RowOperationsState finishing(*table_->GetAggregateAllocator());
  duckdb::RowOperations::FinalizeStates(finishing, *table_->GetLayoutPtr(), position_->chunk_state.row_locations,
                                        results_, 0);
  Show(results_, 0, out_, group_count_, result_types_.size());
  Show(found_keys_, 0, out_, 0, group_count_);
  return &out_;
}

}  // namespace varve::sql

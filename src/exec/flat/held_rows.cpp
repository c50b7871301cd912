#include "exec/flat/held_rows.h"

#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/storage/buffer_manager.hpp>

#include <algorithm>
#include "embedded/append_rows.h"

namespace varve::exec::flat {
namespace {

using duckdb::DataChunk;
using duckdb::FlatVector;

// One operator takes at most this part of the worker's memory for operators.
constexpr uint64_t kMemoryShare = 4;
constexpr uint64_t kMostRows = 1 << 30;

uint64_t TextBytes(duckdb::Vector& column, size_t first, size_t end) {
  if (column.GetType().InternalType() != duckdb::PhysicalType::VARCHAR) return 0;
  const auto* texts = FlatVector::GetData<duckdb::string_t>(column);
  const duckdb::ValidityMask& valid = FlatVector::Validity(column);
  uint64_t bytes = 0;
  for (size_t row = first; row < end; ++row) {
    if (valid.RowIsValid(row) && !texts[row].IsInlined()) bytes += texts[row].GetSize();
  }
  return bytes;
}

}  // namespace

Columns::Columns(const sql::Types& input) {
  for (size_t i = 0; i < input.size(); ++i) {
    expressions_.push_back(duckdb::make_uniq<duckdb::BoundReferenceExpression>(input[i], i));
  }
}

size_t Columns::Add(const duckdb::Expression& expression) {
  const auto same = [&](const sql::ExpressionPtr& known) { return known->Equals(expression); };
  const size_t position = std::ranges::find_if(expressions_, same) - expressions_.begin();
  if (position == expressions_.size()) expressions_.push_back(expression.Copy());
  return position;
}

sql::Types Columns::types() const {
  sql::Types types;
  for (const sql::ExpressionPtr& expression : expressions_) types.push_back(expression->return_type);
  return types;
}

ColumnsExecutor::ColumnsExecutor(duckdb::ClientContext& context, const Columns& columns)
    : executor_(context, columns.expressions()) {
  result_.Initialize(context, columns.types());
}

DataChunk& ColumnsExecutor::Execute(DataChunk& input) {
  result_.Reset();
  executor_.Execute(input, result_);
  return result_;
}

HeldRows::HeldRows(duckdb::ClientContext& context, const Columns& columns, size_t work_bytes)
    : memory_(duckdb::BufferManager::GetBufferManager(context)), executor_(context, columns), work_bytes_(work_bytes) {
  for (const duckdb::LogicalType& type : columns.types()) {
    columns_.emplace_back(type, capacity_);
    row_bytes_ += duckdb::GetTypeIdSize(type.InternalType());
  }
}

HeldRows::~HeldRows() { memory_.FreeReservedMemory(reserved_); }

void HeldRows::Append(DataChunk& input) {
  const uint64_t end = size_ + input.size();
  const uint64_t capacity = end < capacity_ ? capacity_ : 2 * std::max(capacity_, end);
  if (end > kMostRows) throw duckdb::OutOfMemoryException("a partition has too many rows to be held whole");
  Reserve(capacity * row_bytes_ + end * work_bytes_ + text_bytes_);
  DataChunk& values = executor_.Execute(input);
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (capacity > capacity_) columns_[i].Resize(size_, capacity);
    embedded::AppendRows(values.data[i], input.size(), columns_[i], size_);
    text_bytes_ += TextBytes(columns_[i], size_, end);
  }
  capacity_ = capacity;
  size_ = end;
}

void HeldRows::Reserve(uint64_t bytes) {
  if (bytes <= reserved_) return;
  if (bytes > memory_.GetMaxMemory() / kMemoryShare) {
    throw duckdb::OutOfMemoryException("a partition is too large to be held whole");
  }
  memory_.ReserveMemory(bytes - reserved_);
  reserved_ = bytes;
}

BlockingOperator::BlockingOperator(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& logical,
                                   PhysicalOperator& input)
    : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, logical.types, logical.estimated_cardinality),
      columns_(input.types) {
  children.push_back(input);
}

duckdb::SinkResultType BlockingOperator::Sink(duckdb::ExecutionContext&, DataChunk& chunk,
                                              duckdb::OperatorSinkInput& input) const {
  input.global_state.Cast<HeldRows>().Append(chunk);
  return duckdb::SinkResultType::NEED_MORE_INPUT;
}

}  // namespace varve::exec::flat

#pragma once

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/execution/physical_operator.hpp>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "sql/logical/plan_tree.h"

namespace varve::exec::flat {

// What an operator computes from each row of an input: that input's own columns, then further expressions.
class Columns {
 public:
  explicit Columns(const sql::Types& input);

  // Gives its position. It must not be volatile.
  size_t Add(const duckdb::Expression& expression);
  const sql::Expressions& expressions() const { return expressions_; }
  sql::Types types() const;

 private:
  sql::Expressions expressions_;
};

// Computes `columns` for one chunk at a time.
class ColumnsExecutor {
 public:
  ColumnsExecutor(duckdb::ClientContext& context, const Columns& columns);

  duckdb::DataChunk& Execute(duckdb::DataChunk& input);
  duckdb::DataChunk& result() { return result_; }

 private:
  duckdb::ExpressionExecutor executor_;
  duckdb::DataChunk result_;
};

// All rows of an input, each column as one array. They count against the memory for operators, and cannot spill:
// past their share, Append throws DuckDB's error for a lack of memory.
class HeldRows : public duckdb::GlobalSinkState {
 public:
  // No column is nested. `work_bytes` is what the operator needs for each row besides.
  HeldRows(duckdb::ClientContext& context, const Columns& columns, size_t work_bytes);
  ~HeldRows() override;

  void Append(duckdb::DataChunk& input);

  uint32_t size() const { return size_; }
  duckdb::Vector& column(size_t position) { return columns_[position]; }

 private:
  void Reserve(uint64_t bytes);

  duckdb::BufferManager& memory_;
  ColumnsExecutor executor_;
  std::vector<duckdb::Vector> columns_;
  size_t row_bytes_ = 0;
  const size_t work_bytes_;
  uint32_t size_ = 0;
  uint64_t capacity_ = STANDARD_VECTOR_SIZE;
  uint64_t text_bytes_ = 0;
  uint64_t reserved_ = 0;
};

inline bool CanHold(const sql::Types& types) { return std::ranges::none_of(types, &duckdb::LogicalType::IsNested); }

// Shows `values` at `rows` without copying either.
inline void Show(const duckdb::Vector& values, uint32_t* rows, size_t count, duckdb::Vector& out) {
  out.Slice(values, duckdb::SelectionVector(rows), count);
}

// An operator that holds its one input whole, and then gives rows.
class BlockingOperator : public duckdb::PhysicalOperator {
 public:
  BlockingOperator(duckdb::PhysicalPlan& plan, const duckdb::LogicalOperator& logical, PhysicalOperator& input);

  bool IsSink() const override { return true; }
  bool IsSource() const override { return true; }
  duckdb::SinkResultType Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                              duckdb::OperatorSinkInput& input) const override;

 protected:
  Columns columns_;
};

}  // namespace varve::exec::flat

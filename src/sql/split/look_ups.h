#pragma once

#include <cstdint>

#include "sql/logical/plan_tree.h"

// Joins that the fused kernels run by looking one side up in indexes of whole tables, which workers keep.
namespace varve::sql {

// Whether they can.
bool IsLookUp(duckdb::ClientContext& context, duckdb::LogicalOperator& join, size_t side);

struct LookUpRoom {
  uint64_t workers = 1;
  uint64_t bytes = 0;  // On each.
};

// Whether they can, the tables are likely to fit, and filtering them on each worker costs less
// than moving rows. If so, it may have turned the joins below, and marked the side to be filtered late.
bool IsCheapLookUp(duckdb::ClientContext& context, duckdb::LogicalOperator& join, size_t side, const LookUpRoom& room);

bool Contains(duckdb::LogicalOperator& plan, const duckdb::LogicalOperator* wanted);

// Of the largest table that `plan` reads, before any pruning. Facts have more than their dimensions, however few of
// them a query reads.
uint64_t RowsOfLargestTable(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

#pragma once

#include <duckdb.hpp>

#include "catalog/write.pb.h"
#include "load/write/column_summary.h"

// What any encoder asks of a column's values before it stores them.
namespace varve::load {

// Throws 23502 if the column is NOT NULL, and the values that were summarised have a NULL.
void RefuseNulls(const catalog::pb::Column& column, const ColumnSummary& summary);

// Returns the first `count` values as a flat vector of the `stored` type. `values` is flat. Throws 22003 for one that a
// scan would not give back.
duckdb::Vector CastForStorage(duckdb::ClientContext& context, const catalog::pb::Column& column, duckdb::Vector& values,
                              const duckdb::LogicalType& stored, duckdb::idx_t count);

}  // namespace varve::load

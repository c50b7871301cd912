#pragma once

#include <absl/functional/function_ref.h>
#include <duckdb.hpp>

#include <memory>

#include "base/cancel.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// Has DuckDB compute the rows of a relation that is not a table, and so uses its subplan up. The connection has a
// ScanEnvironment.
std::unique_ptr<duckdb::ColumnDataCollection> ComputeSide(duckdb::Connection& connection,
                                                          sql::kernels::Relation& relation, const Cancellation& cancel);

// The same, but it hands each chunk of the rows to `take`, and keeps none.
void StreamSide(duckdb::Connection& connection, sql::kernels::Relation& relation, const Cancellation& cancel,
                absl::FunctionRef<void(duckdb::DataChunk&)> take);

}  // namespace varve::exec::kernels

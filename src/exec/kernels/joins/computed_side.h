#pragma once

#include <duckdb.hpp>

#include <memory>

#include "base/cancel.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// Has DuckDB compute the rows of a relation that is not a table, and so uses its subplan up. The connection has a
// ScanEnvironment.
std::unique_ptr<duckdb::ColumnDataCollection> ComputeSide(duckdb::Connection& connection,
                                                          sql::kernels::Relation& relation, const Cancellation& cancel);

}  // namespace varve::exec::kernels

#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include "catalog/write.pb.h"

// These make a bound scan of a table give a column that its query may not name.
namespace varve::sql {

duckdb::unique_ptr<duckdb::Expression> ReadColumn(duckdb::LogicalGet& scan, duckdb::idx_t position);
// Has the scan list the column, if it does not yet.
duckdb::idx_t PositionInScan(duckdb::LogicalGet& scan, const catalog::pb::Column& column);

}  // namespace varve::sql

#pragma once

#include <duckdb/function/table_function.hpp>

namespace varve::sql {

// It reads a system table on the coordinator. DuckDB can copy such plans only if it is registered.
duckdb::TableFunction SystemScanFunction();
// Makes that function read the statement's system table number `index`.
duckdb::unique_ptr<duckdb::FunctionData> BindSystemScan(size_t index);

}  // namespace varve::sql

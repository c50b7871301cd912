#pragma once

#include <duckdb/function/table_function.hpp>

#include <memory>

#include "catalog/snapshot.h"
#include "sql/table_scan.pb.h"

namespace varve::sql {

inline constexpr const char* kTableScanName = "varve_scan";

// The bind data of every LogicalGet over a Varve table.
struct TableScanData : duckdb::TableFunctionData {
  pb::TableScan scan;
  std::shared_ptr<const catalog::Table> table;  // On the coordinator only.
  uint64_t files_pruned = 0;                    // On the coordinator only.

  duckdb::unique_ptr<duckdb::FunctionData> Copy() const override;
  bool Equals(const duckdb::FunctionData& other) const override;
};

// Everything about the scan that planning and serialising need, with projection and filter pushdown. It cannot run:
// a worker adds the callbacks that read files before it registers the function.
duckdb::TableFunction TableScanFunction();

}  // namespace varve::sql

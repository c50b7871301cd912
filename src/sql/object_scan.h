#pragma once

#include <duckdb/function/table_function.hpp>

#include <array>
#include <string>
#include <vector>

#include "catalog/write.pb.h"

namespace varve::sql {

inline constexpr const char* kObjectScanName = "varve_object_scan";
inline constexpr std::array<std::string_view, 3> kObjectFunctions = {"read_parquet", "read_csv", "iceberg_scan"};

// The bind data of a scan of users' objects in place. Such a scan is no TableScanData, so that nothing which prunes,
// reuses, summarises or repeats a table's scan applies to it. It always drives its fragment.
struct ObjectScanData : duckdb::TableFunctionData {
  duckdb::unique_ptr<duckdb::FunctionData> Copy() const override;
  bool Equals(const duckdb::FunctionData& other) const override;

  uint64_t listing = 0;  // In the statement's ObjectLister.
  std::string location;
  std::vector<catalog::pb::Column> columns;
  uint64_t estimated_rows = 0;
};

// All that planning and serialising need. It cannot run: a worker adds the callbacks that read.
duckdb::TableFunction ObjectScanFunction();

// Null if `op` is anything else.
const ObjectScanData* AsObjectScan(const duckdb::LogicalOperator& op);

}  // namespace varve::sql

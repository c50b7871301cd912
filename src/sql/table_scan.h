#pragma once

#include <duckdb/function/table_function.hpp>
#include <duckdb/main/client_context_state.hpp>

#include <bit>
#include <memory>
#include <vector>

#include "catalog/snapshot.h"
#include "sql/table_scan.pb.h"

namespace varve::sql {

inline constexpr const char* kTableScanName = "varve_scan";

// The tables that the running statement has bound, on the coordinator's connection. DuckDB copies a subplan by
// serialising it, and the copy finds its table again here.
struct BoundTables : duckdb::ClientContextState {
  static constexpr const char* kKey = "varve_bound_tables";
  std::vector<std::shared_ptr<const catalog::Table>> tables;
};

// The bind data of every LogicalGet over a Varve table.
struct TableScanData : duckdb::TableFunctionData {
  pb::TableScan scan;
  std::shared_ptr<const catalog::Table> table;            // On the coordinator only; null for table_changes.
  duckdb::optional_ptr<duckdb::TableCatalogEntry> entry;  // While binding only.
  uint32_t slot = 0;                                      // Of `table` in BoundTables.
  uint64_t files_pruned = 0;                              // On the coordinator only.
  std::optional<catalog::Predicate> conditions;           // That pruned it, if it may be pruned further.
  std::optional<catalog::FileCount> unlisted;             // The files that meet `conditions`, until listed.
  std::optional<catalog::Predicate> visible;              // What policies ask of its rows, once they are applied.
  uint64_t placement_group = 0;                           // See placement::ScanPlace.

  duckdb::unique_ptr<duckdb::FunctionData> Copy() const override;
  bool Equals(const duckdb::FunctionData& other) const override;
};

// The bound that the optimiser is given, and by which it drops overflow checks. It is rounded up, so that plans last.
inline uint64_t MostRows(uint64_t table_rows) { return std::bit_ceil(table_rows); }

// Everything about the scan that planning and serialising need, with projection and filter pushdown. It cannot run:
// a worker adds the callbacks that read files before it registers the function. A scan that needs no column, as for
// count(*), asks for the virtual BOOLEAN column duckdb::COLUMN_IDENTIFIER_EMPTY, whose values are never looked at.
duckdb::TableFunction TableScanFunction();

}  // namespace varve::sql

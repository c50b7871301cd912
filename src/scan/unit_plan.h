#pragma once

#include <duckdb.hpp>
#include <duckdb/planner/table_filter.hpp>

#include <optional>
#include <vector>

#include "scan/file_scanner.h"
#include "scan/footer.h"

namespace varve::scan {

// One column of a request.
struct ScanColumn {
  catalog::ColumnId id = 0;
  duckdb::LogicalType type;
  std::string type_text;
  uint64_t type_hash = 0;
  const duckdb::TableFilter* filter = nullptr;
  bool is_output = true;
};

// The result points into the request's filters.
std::vector<ScanColumn> ScanColumnsOf(const ScanRequest& request);

// Whether only the number of rows is asked, and the catalog's entry for the file tells it.
bool NeedsNoRead(const std::vector<ScanColumn>& columns, const columns::Unit& unit);

// How one column gets its values in one row group.
struct ColumnPlan {
  const FileColumn* source = nullptr;  // Null if nothing need be read: every row then has `constant`.
  std::optional<cache::Chunk> form;    // If it is at hand; the column then has no chunk in the unit's plan.
  size_t first_chunk = 0;              // In the unit's plan.
  duckdb::Value constant;
  bool counts_up = false;     // From `constant`, which only the first row has.
  bool needs_filter = false;  // Statistics do not prove the filter's required part.
};

struct UnitPlan {
  std::vector<ColumnPlan> columns;
  std::vector<cache::ChunkId> chunks;  // All that it may read.
};

// Empty if statistics show that no row passes the filters.
std::optional<UnitPlan> PlanUnit(const std::vector<ScanColumn>& columns, const Footer& footer,
                                 const columns::Unit& unit);

}  // namespace varve::scan

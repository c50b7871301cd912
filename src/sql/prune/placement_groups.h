#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include "placement/scan_keys.h"
#include "sql/short_cuts.h"
#include "sql/table_scan.h"

// Finds the scans that read from one placement group only, as a store's tile does, so that one worker can have them.
namespace varve::sql {

// Sets the group of each pruned scan of a table's own files. Only a table with a period has groups: in any other, a
// range of the sort key is a few files anyway.
void FindPlacementGroups(duckdb::LogicalOperator& plan, const ShortCuts& short_cuts);
// Gives the group of a scan whose files have just been replaced by those of `summary`, or 0.
placement::Key GroupOfSummaryScan(duckdb::LogicalGet& scan, uint64_t summary);

placement::ScanPlace PlaceOf(const TableScanData& data);
// The scan is expected to ask at most so many workers.
uint64_t CountPlacementKeys(const TableScanData& data);

}  // namespace varve::sql

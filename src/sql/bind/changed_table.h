#pragma once

#include <memory>

#include "sql/bind/bound_query.h"
#include "sql/change_scan.h"

namespace varve::sql {

// Makes every scan of the table that a bound INSERT, DELETE, UPDATE or MERGE writes follow `scan` and report to it.
// In a query, which must then not run, it does so for the scans of `scan->table` at any version.
void WatchChangedTable(BoundQuery& query, const std::shared_ptr<ChangeScan>& scan);

}  // namespace varve::sql

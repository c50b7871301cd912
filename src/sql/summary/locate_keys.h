#pragma once

#include "sql/derived/derived_use.h"
#include "sql/summary/probes.h"
#include "sql/table_scan.h"

namespace varve::sql {

// For a scan that seeks a few values of such a key, drops the files and rows that cannot have them. False if there is
// no such summary.
bool LocateKeys(DerivedUse& derived, Probes& probes, TableScanData& data);

}  // namespace varve::sql

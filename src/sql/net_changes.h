#pragma once

#include "sql/table_scan.pb.h"

namespace varve::sql {

// The files that a statement reads as varve_changed_files(0). See engine/row_balance.h.
struct NetChanges {
  pb::TableScan scan;
};

}  // namespace varve::sql

#pragma once

#include "sql/bind/bound_query.h"
#include "sql/change_scan.h"

namespace varve::sql {

// Turns a bound DELETE, UPDATE or MERGE into the query for its changes, and sets `scan.shape` to describe them.
void KeepChangedRows(BoundQuery& query, ChangeScan& scan);

}  // namespace varve::sql

#pragma once

#include <functional>

#include "catalog/snapshot.h"

namespace varve::catalog {

// Whether two dropped tables are sure to bind every user alike, now and whatever becomes of the tables that their
// policies read. Their own columns match by name, as they do across a family. `last_heir` follows a table through all
// that have replaced it or brought it back.
bool HaveEqualPolicies(const Remains& a, const Remains& b, const std::function<TableId(TableId)>& last_heir);

}  // namespace varve::catalog

#pragma once

#include "catalog/tables/tables.h"

namespace varve::catalog {

// For each of a commit's changes, once all are applied. A dropped table gets the row security that it had at its drop,
// if the transaction may have tightened that. It opens no row if a policy needs a column that was never committed.
void KeepLastPolicies(Tables& tables, const TableChange& change, Version version);

}  // namespace varve::catalog

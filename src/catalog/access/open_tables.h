#pragma once

#include <memory>

#include "catalog/snapshot.h"

namespace varve::catalog {

// It is for a table that the user's statement does not name. Returns the table with the columns that she may read, or
// null if it is missing, expired, closed to her or no table, or if a policy binds her. It throws no refusal, and does
// not make her statement count as bound. `seen` must be as SeenBy has returned it.
std::shared_ptr<const Table> FindWithAllRowsOpen(Snapshot& seen, const TableName& name, Version at);

}  // namespace varve::catalog

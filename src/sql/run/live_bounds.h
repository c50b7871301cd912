#pragma once

#include <functional>

#include "sql/bind/bound_query.h"
#include "sql/run/workspace.h"

namespace varve::sql {

// For a statement whose answer shows its columns' bounds, which deleted rows leave too wide. Runs a query for those of
// the live rows, and gives a `bind` whose scans report them.
std::function<BoundQuery()> WithLiveBounds(Workspace& workspace, std::function<BoundQuery()> bind);

}  // namespace varve::sql

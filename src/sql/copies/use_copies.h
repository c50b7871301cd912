#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include "sql/derived/derived_use.h"

namespace varve::sql {

// Replaces those of a pruned scan's files for which pieces of a sorted copy are much less to read. Each file's live
// rows then come from just one place. Says whether it replaced any.
bool UseCopies(DerivedUse& derived, duckdb::LogicalGet& scan);

}  // namespace varve::sql

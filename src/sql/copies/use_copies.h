#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include "sql/derived/derived_use.h"

namespace varve::sql {

// Replaces those of a pruned scan's files for which pieces of a sorted copy are much less to read. Each file's live
// rows then come from just one place. Says whether it replaced any.
// `first` is told what share of the rows the best copy would read. It may replace files itself, and says so.
bool UseCopies(DerivedUse& derived, duckdb::LogicalGet& scan, const std::function<bool(double)>& first);

}  // namespace varve::sql

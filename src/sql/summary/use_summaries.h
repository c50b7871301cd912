#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include "sql/summary/probes.h"

namespace varve::sql {

// Replaces files of a pruned scan by summaries, as far as those hold and cost less than a sorted copy that reads that
// share of the rows. Each live row then counts once: in a cell, or in a table file that may have got a region. If it
// has replaced any, it returns how many members of sets the scan may read.
std::optional<uint64_t> UseSummaries(duckdb::ClientContext& connection, Probes& probes, duckdb::LogicalOperator& plan,
                                     duckdb::LogicalGet& scan, double share_of_copy);

}  // namespace varve::sql

#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace varve::sql {

class Probes;

// Replaces files of the plan's pruned scans by summaries and sorted copies. Such a scan is pruned no further. Says
// whether it replaced any: the statement must then hold its first rows back, so that it can start again without them.
bool UseDerivedFiles(duckdb::ClientContext& connection, Probes& probes, duckdb::LogicalOperator& plan);

}  // namespace varve::sql

#pragma once

#include <duckdb/common/types/data_chunk.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <functional>
#include <memory>

// The coordinator's last step for a dashboard merges, ranks, joins and sorts a few rows. DuckDB's executor would take
// many times as long to prepare for that as to do it. This runs such a step from its logical plan.
namespace varve::sql {

// Gives a result's next rows, or null from its end on.
using ChunkSource = std::move_only_function<duckdb::unique_ptr<duckdb::DataChunk>()>;

// Whether it has only operators that can run so.
bool MayBeShortRun(duckdb::LogicalOperator& plan);

// Waits for the stages of such a plan. It cannot spill, so if they give much, it returns null and leaves the plan as it
// was. Both arguments must outlive the result.
ChunkSource StartShortRun(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan);

}  // namespace varve::sql

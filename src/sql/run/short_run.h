#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <functional>
#include <memory>

#include "sql/split/stage.h"

// The coordinator's last step for a dashboard merges, filters and sorts a few rows. DuckDB's executor would take many
// times as long to prepare for that as to do it. This runs such a step from its logical plan, which can run again.
// An aggregate's estimate becomes the number of groups that it had.
namespace varve::sql {

// Gives a result's next rows, or null from its end on.
using ChunkSource = std::move_only_function<duckdb::unique_ptr<duckdb::DataChunk>()>;

// The stage that `plan` reads, if it is such a step. Then its columns have been resolved to positions.
std::shared_ptr<Stage> PrepareShortRun(duckdb::LogicalOperator& plan);

// It cannot spill, so the stage's output must be small. All arguments must outlive the result.
ChunkSource StartShortRun(duckdb::ClientContext& connection, duckdb::LogicalOperator& plan, Stage& stage);

}  // namespace varve::sql

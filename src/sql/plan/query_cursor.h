#pragma once

#include <functional>
#include <memory>

#include "sql/engine.h"
#include "sql/plan/workspace.h"

namespace varve::sql {

std::vector<pgtypes::ResultColumn> DescribeColumns(const std::vector<std::string>& names,
                                                   const std::vector<duckdb::LogicalType>& types);

// Gives a result's next rows, or null from its end on.
using ChunkSource = std::move_only_function<duckdb::unique_ptr<duckdb::DataChunk>()>;

// `source` runs in `workspace`, and is destroyed before it.
std::unique_ptr<Cursor> MakeCursor(std::unique_ptr<Workspace> workspace, const duckdb::vector<std::string>& names,
                                   const duckdb::vector<duckdb::LogicalType>& types, ChunkSource source);

}  // namespace varve::sql

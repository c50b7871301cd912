#pragma once

#include <functional>
#include <memory>

#include "sql/cursor.h"
#include "sql/run/short/short_run.h"
#include "sql/run/workspace.h"

namespace varve::sql {

std::vector<pgtypes::ResultColumn> DescribeColumns(const std::vector<std::string>& names,
                                                   const std::vector<duckdb::LogicalType>& types);

// `source` runs in `workspace`, and is destroyed before it.
std::unique_ptr<Cursor> MakeCursor(std::unique_ptr<Workspace> workspace, const duckdb::vector<std::string>& names,
                                   const duckdb::vector<duckdb::LogicalType>& types, ChunkSource source);

}  // namespace varve::sql

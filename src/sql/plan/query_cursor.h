#pragma once

#include <memory>

#include "sql/engine.h"
#include "sql/plan/execution.h"
#include "sql/plan/workspace.h"

namespace varve::sql {

std::vector<ResultColumn> DescribeColumns(const std::vector<std::string>& names,
                                          const std::vector<duckdb::LogicalType>& types);

// `execution` has started, in `workspace`.
std::unique_ptr<Cursor> MakeCursor(std::unique_ptr<Workspace> workspace, std::unique_ptr<Execution> execution);

}  // namespace varve::sql

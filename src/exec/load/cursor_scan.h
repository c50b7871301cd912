#pragma once

#include <duckdb.hpp>

#include <string>
#include <vector>

#include "exec/load/session.h"
#include "exec/loader.h"

namespace varve::exec {

void RegisterCursorScan(duckdb::DatabaseInstance& database);

// A query, for this session only, that gives the cursor's rows. They have the types of `columns`.
std::string CursorSql(LoadSession& session, const RowSource& rows, const std::vector<catalog::pb::Column>& columns);

}  // namespace varve::exec

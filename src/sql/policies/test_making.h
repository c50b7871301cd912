#pragma once

#include <duckdb/main/client_context.hpp>

#include <memory>
#include <string>

#include "sql/row_rules/row_test.h"
#include "sql/run/workspace.h"

namespace varve::sql {

// Runs the subqueries of the policies that answer the question, in a workspace that serves nothing else. Gives the
// serialised condition that is left, which reads only the row.
std::string ResolvePolicies(Workspace& workspace, const RowQuestion& question, const std::string& database_zone);

std::shared_ptr<const RowTest> MakeRowTest(duckdb::ClientContext& connection, const std::string& resolved);

}  // namespace varve::sql

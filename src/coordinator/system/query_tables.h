#pragma once

#include <vector>

#include "coordinator/system/system_tables.h"
#include "sql/cursor.h"

// sys.queries and sys.query_history have the same columns, and show a user the same of each statement.
namespace varve::coordinator {

std::vector<std::pair<std::string, std::string>> ColumnsOfQueries();
// Gives the running and the latest statements. The first cell is the statement's ID.
std::vector<sql::TextRow> RecentQueries(const SystemScope& scope);
std::shared_ptr<const sql::StoredRows> ArchivedQueries(std::shared_ptr<const SystemScope> scope);
// `statements` is the result of a sql::DeleteHistory. Gives the number of its rows.
uint64_t DeleteFromArchive(QueryArchive& archive, ClusterView& cluster, sql::Cursor& statements);

}  // namespace varve::coordinator

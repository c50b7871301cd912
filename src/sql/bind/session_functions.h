#pragma once

#include <duckdb/main/client_context.hpp>

namespace varve::sql {

// Makes current_user, current_setting(), current_query() and version() speak of Varve and of the statement's session
// instead of DuckDB. They become constants when they are bound, so workers never meet them. Adds pg_backend_pid(),
// pg_cancel_backend() and pg_terminate_backend(). Call it once, in a transaction, before any query.
void ReplaceSessionFunctions(duckdb::ClientContext& connection);

}  // namespace varve::sql

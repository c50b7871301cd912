#pragma once

#include <duckdb/main/client_context.hpp>

namespace varve::sql {

// Makes every table function that is not on an allow-list, and the scalar functions that touch the host or DuckDB's
// state, fail with 42501 when they are bound. It changes the functions themselves, so it holds on every way to them:
// macros, views, lambdas, query(). Call it once, in a transaction, after registering functions and before any query.
void DisarmFunctions(duckdb::ClientContext& connection);

}  // namespace varve::sql

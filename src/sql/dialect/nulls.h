#pragma once

#include <duckdb/parser/query_node.hpp>

#include "sql/dialect/syntax.h"

namespace varve::sql::dialect {

// These have NULL sort as the greatest value, unless the text says otherwise.
void OrderNullsInCall(Syntax& expression);
void OrderNullsInResult(duckdb::QueryNode& query);

}  // namespace varve::sql::dialect

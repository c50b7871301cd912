#pragma once

#include <duckdb/parser/query_node.hpp>

#include "sql/dialect/binding.h"
#include "sql/dialect/syntax.h"

namespace varve::sql::dialect {

// These have NULL sort as the greatest value, unless the text says otherwise.
void OrderNullsInCall(Syntax& expression);
void OrderNullsInResult(duckdb::QueryNode& query);

// IS NULL or IS NOT NULL, which holds for a row if it does for each field.
Bound BindTestOfFields(duckdb::ClientContext& connection, duckdb::ExpressionType test, const duckdb::Expression& row);

}  // namespace varve::sql::dialect

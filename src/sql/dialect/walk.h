#pragma once

#include <duckdb/parser/query_node.hpp>
#include <duckdb/parser/sql_statement.hpp>

#include <functional>

#include "sql/dialect/syntax.h"

namespace varve::sql::dialect {

// Shows every part of a query or a write once, after the parts inside it. Unlike a SyntaxVisitor it misses no place,
// and lets a table be replaced. The table that a statement changes is not shown.
struct Walk {
  void Over(duckdb::SQLStatement& statement) const;
  void Over(duckdb::QueryNode& node) const;

  std::function<void(Syntax&)> expression = [](Syntax&) {};
  std::function<void(Table&)> table = [](Table&) {};
  std::function<void(duckdb::QueryNode&)> query = [](duckdb::QueryNode&) {};
  // In place of `expression`, for the call of a function in FROM.
  std::function<void(Syntax&)> table_call = [](Syntax&) {};
};

}  // namespace varve::sql::dialect

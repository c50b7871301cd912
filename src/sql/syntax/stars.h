#pragma once

#include <duckdb/parser/statement/select_statement.hpp>

namespace varve::sql {

// What in a query stands for columns that it does not name.
struct Stars {
  explicit Stars(duckdb::SelectStatement& query);

  bool any = false;
  bool may_spread_structs = false;
};

}  // namespace varve::sql

#pragma once

#include "sql/logical/statement_state.h"
#include "sql/short_cuts.h"

namespace varve::sql {

// Those of the statement that the connection serves.
inline ShortCuts ShortCutsOf(duckdb::ClientContext& connection) {
  const StatementState* statement = StatementState::Find(connection);
  return statement != nullptr ? ShortCuts::Of(statement->context.settings) : ShortCuts();
}

}  // namespace varve::sql

#pragma once

#include <duckdb/parser/postgres_dialect.hpp>

#include "sql/dialect.h"
#include "sql/logical/statement_state.h"

namespace varve::sql {

// Whoever binds a user's statement, or a part of it, keeps this meanwhile.
[[nodiscard]] inline duckdb::PostgresDialect DialectScope(duckdb::ClientContext& connection) {
  const StatementContext& context = StatementState::Find(connection)->context;
  const auto named = context.settings.find(kDialectSetting);
  return duckdb::PostgresDialect(named != context.settings.end() && DialectNamed(named->second) == Dialect::kPostgres);
}

}  // namespace varve::sql

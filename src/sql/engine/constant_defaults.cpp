#include "sql/engine/constant_defaults.h"

#include <duckdb/common/types/data_chunk.hpp>

#include "embedded/column_default.h"
#include "sql/dialect/pending_default.h"

namespace varve::sql {

void SettleDefault(Engine& engine, const std::function<StatementContext()>& new_context, catalog::pb::Column& column) {
  if (!dialect::HasPendingDefault(column)) return;
  const auto select = Parse(dialect::QueryOfPendingDefault(column), Dialect::kPostgres);
  const StatementContext context = new_context();
  const auto rows = engine.Execute(std::get<Query>(select.at(0).body), {}, context);
  embedded::SetDefault(column, rows->NextChunk()->GetValue(0, 0));
}

}  // namespace varve::sql

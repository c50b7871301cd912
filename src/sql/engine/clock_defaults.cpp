#include "sql/engine/clock_defaults.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <fmt/format.h>

namespace varve::sql {

void EvaluateDefault(Engine& engine, catalog::pb::Column& column, const std::function<StatementContext()>& context) {
  if (column.default_expression().empty()) return;
  const auto select = Parse(fmt::format("SELECT {}::{}::VARCHAR", column.default_expression(), column.type()));
  const auto rows = engine.Execute(std::get<Query>(select.at(0).body), {}, context());
  column.set_default_value(rows->NextChunk()->GetValue(0, 0).ToString());
}

}  // namespace varve::sql

#include "sql/engine/clock_defaults.h"

#include <duckdb/common/types/data_chunk.hpp>

#include <fmt/format.h>

namespace varve::sql {

void ClockDefaults::Evaluate(catalog::pb::Column& column) {
  if (column.default_expression().empty()) return;
  const auto select = Parse(fmt::format("SELECT {}::{}::VARCHAR", column.default_expression(), column.type()));
  if (!context_) context_.emplace(new_context_());
  const auto rows = engine_.Execute(std::get<Query>(select.at(0).body), {}, *context_);
  column.set_default_value(rows->NextChunk()->GetValue(0, 0).ToString());
}

}  // namespace varve::sql

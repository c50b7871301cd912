#include "sql/stored_rows.h"

#include <duckdb/common/types/data_chunk.hpp>

namespace varve::sql {

std::vector<TextRow> NextRowsAsText(Cursor& result) {
  const duckdb::DataChunk* chunk = result.NextChunk();
  while (chunk != nullptr && chunk->size() == 0) chunk = result.NextChunk();
  std::vector<TextRow> rows(chunk != nullptr ? chunk->size() : 0);
  for (size_t row = 0; row < rows.size(); ++row) {
    for (const duckdb::Vector& column : chunk->data) {
      const duckdb::Value value = column.GetValue(row);
      rows[row].push_back(value.IsNull() ? std::nullopt : std::optional(value.ToString()));
    }
  }
  return rows;
}

}  // namespace varve::sql

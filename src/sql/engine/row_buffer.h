#pragma once

#include <string>

#include "sql/cursor.h"
#include "sql/statement.h"

namespace varve::sql {

// Whether the statement is INSERT ... VALUES without a subquery, so that it reads no table.
bool InsertsOnlyValues(const Statement& statement);
bool InsertsOnlyValues(const Insert& insert);
// Whether it ends in LIMIT 0, which is also what WITH NO DATA is parsed as.
bool AsksForNoRows(const Query& query);

// Rows for one table, packed in memory.
class RowBuffer {
 public:
  explicit RowBuffer(catalog::TableDefinition table) : table_(std::move(table)) {}

  const catalog::TableDefinition& table() const { return table_; }
  size_t bytes() const { return batch_.size(); }
  // Whether a NOT NULL column has a NULL.
  bool breaks_constraint() const { return breaks_constraint_; }

  // `rows` have the table's columns. Returns their number.
  uint64_t Append(Cursor& rows);
  // Of the same table.
  void Append(const RowBuffer& later);
  // Each call of the result gives a chunk that is valid until the next, and null at the end.
  std::function<duckdb::DataChunk*()> Read() const;

 private:
  catalog::TableDefinition table_;
  std::string batch_;
  uint64_t rows_ = 0;
  bool breaks_constraint_ = false;
};

}  // namespace varve::sql

#include "sql/parse/trees.h"

#include "sql/parse/grammar.h"

namespace varve::sql {

std::shared_ptr<const duckdb::SQLStatement> ParseTree(std::string_view text, Dialect dialect) {
  const auto parsed = std::get<Query>(ParseByDuckDb(text, dialect)).parsed;
  return {parsed, parsed->statement.get()};
}

std::shared_ptr<const duckdb::SQLStatement> TreeOf(const ParsedQuery& query) {
  if (!query.statement) return ParseTree(query.text, query.dialect);
  return {std::shared_ptr<void>(), query.statement.get()};
}

}  // namespace varve::sql

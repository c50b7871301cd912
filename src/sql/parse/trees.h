#pragma once

#include <memory>
#include <string_view>

#include "sql/syntax/parsed_query.h"

namespace varve::sql {

// Of a SELECT, with its dialect's meaning.
std::shared_ptr<const duckdb::SQLStatement> ParseTree(std::string_view text, Dialect dialect);
// It parses the text now, if that was put off. `query` must outlive the result.
std::shared_ptr<const duckdb::SQLStatement> TreeOf(const ParsedQuery& query);

}  // namespace varve::sql

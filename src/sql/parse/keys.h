#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/definition.h"
#include "sql/syntax/tokens.h"

// Declared keys and indexes. DuckDB's parser would drop their names and refuse some of their clauses.
namespace varve::sql {

// Reads one column or constraint of a table, and adds its keys to `keys`. Gives the column's definition without them,
// or nothing for a constraint.
std::string ReadTableElement(TokenReader& reader, std::vector<DeclaredKey>& keys);
// What follows CREATE [UNIQUE] INDEX.
AlterColumns ParseCreateIndex(TokenReader& reader, catalog::pb::Key::Kind kind);

}  // namespace varve::sql

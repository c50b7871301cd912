#pragma once

#include <duckdb/parser/sql_statement.hpp>

namespace varve::sql::dialect {

// Looker sums a value whose rows a join repeats by adding a 128-bit hash of the rows' key to it:
//
//   SUM(DISTINCT value + hash(key)) - SUM(DISTINCT hash(key))
//
// The hash can have 39 digits, which no exact number here holds, and it cancels out. So this puts a sum of each key's
// one value in its place. If a key has several values, or NULL, the hashes would not cancel, and the sum is refused.
// It must see the statement as it was parsed, before any rule.
void SumOncePerKey(duckdb::SQLStatement& statement);

}  // namespace varve::sql::dialect

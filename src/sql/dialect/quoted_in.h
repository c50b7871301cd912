#pragma once

#include <duckdb/planner/expression.hpp>

namespace varve::sql::dialect {

struct Rules;

// Adds the rule for a quoted value before IN.
void AddQuotedIn(Rules& rules);

// In 'ab ' IN ('x'::text, (SELECT c ...)), PostgreSQL gives one type to all items that read no column of the list's own
// query, whereas the dialect compares the quoted value with each subquery or outer column by itself. The answers differ
// only where one of those items is a char(n), which only the plan tells. This is true of their bound comparisons.
bool IsSplitFromItsList(const duckdb::Expression& test);

}  // namespace varve::sql::dialect

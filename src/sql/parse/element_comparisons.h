#pragma once

#include "sql/dialect/syntax.h"

namespace varve::sql {

// DuckDB runs `x = ANY (array)` as a subquery. This gives each such comparison a form without one, for the places that
// cannot have it. An array of constants keeps its subquery unless `also_constants`.
void CompareWithElements(dialect::Syntax& expression, bool also_constants);

}  // namespace varve::sql

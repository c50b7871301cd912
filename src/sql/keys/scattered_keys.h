#pragma once

#include "embedded/integer_set.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Null unless the filter is a key set beside its join.
const embedded::IntegerSet* OptionalKeySetOf(const duckdb::TableFilter& filter);

// Once the files are chosen, leaves only the span of those that would cost more to send to each worker than they could
// skip.
void WidenScatteredKeySets(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

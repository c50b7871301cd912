#pragma once

#include "sql/derived/query_needs.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Of a bound plan that has not been optimised.
QueryNeeds FindNeeds(duckdb::Binder& binder, OperatorPtr plan);

// Whether a sorted copy of the table can be ordered by it.
bool CanSortBy(const pb::Attribute& attribute, const catalog::TableDefinition& table);

}  // namespace varve::sql

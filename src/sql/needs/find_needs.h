#pragma once

#include "sql/derived/query_needs.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Of a bound plan that has not been optimised.
QueryNeeds FindNeeds(duckdb::Binder& binder, OperatorPtr plan);

}  // namespace varve::sql

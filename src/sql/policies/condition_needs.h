#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include "sql/policies/bound_condition.h"

namespace varve::sql {

// `parsed` is a query with the condition. It rules out only what is beyond doubt.
catalog::pb::ViewSources::Needs NeedsOf(const std::string& text, duckdb::SQLStatement& parsed, BoundCondition& bound);

}  // namespace varve::sql

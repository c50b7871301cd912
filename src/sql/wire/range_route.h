#pragma once

#include <duckdb/function/scalar_function.hpp>

#include <string>
#include <vector>

#include "sql/logical/plan_tree.h"

// Routes that keep the order of sort keys.
namespace varve::sql {

// The route of the range that the blob `key` lies in. The `bounds` ascend, and each starts a range.
ExpressionPtr RouteByRange(ExpressionPtr key, const std::vector<std::string>& bounds);

// What that calls. Only workers know it by name.
duckdb::ScalarFunction RangeRouteFunction();

}  // namespace varve::sql

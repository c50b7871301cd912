#pragma once

#include <duckdb/function/aggregate_function.hpp>

#include "sql/dialect/binding.h"

namespace varve::sql::dialect {

// Binds a variance or a standard deviation, which it tells apart by name. For integers and decimals it swaps `function`
// for one that gives PostgreSQL's digits. That keeps the name, and its states are plain bytes too. A second argument
// gives the places of each value.
duckdb::unique_ptr<duckdb::FunctionData> BindVariance(duckdb::ClientContext& connection,
                                                      duckdb::AggregateFunction& function, Arguments& arguments);

}  // namespace varve::sql::dialect

#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <functional>

#include "sql/dialect/binding.h"

namespace varve::sql::dialect {

// References to all its columns.
Arguments ColumnsOf(duckdb::LogicalOperator& op);

// Makes a UNION, EXCEPT or INTERSECT without ALL tell rows apart only by the keys that `keys_of` makes of their
// columns. Any of the rows with equal keys stands for them all, under the same bindings as before. The right side of
// the last two needs only the columns that keys are made of.
void CompareByKeys(duckdb::unique_ptr<duckdb::LogicalOperator>& sides,
                   const std::function<Arguments(Arguments columns)>& keys_of);

}  // namespace varve::sql::dialect

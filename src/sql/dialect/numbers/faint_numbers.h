#pragma once

#include <duckdb/planner/binder.hpp>

#include "sql/dialect/rules.h"

// A power is rounded to 20 places, so a small one keeps few of its digits or none: it is "faint". That is harmless in a
// sum beside larger ones, as with weights that decay. But it would spoil a quotient, a product, a comparison or an
// order.
//
// So the plan computes a float estimate beside each number that follows from a power, and those use the estimate
// wherever the number is faint. A join, and a comparison with a number that has no estimate, use the decimals.
namespace varve::sql::dialect {

void EstimateFaintNumbers(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

void AddFaintNumbers(Rules& rules);

}  // namespace varve::sql::dialect

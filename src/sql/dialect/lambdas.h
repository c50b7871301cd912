#pragma once

#include <duckdb/function/lambda_functions.hpp>

#include "sql/dialect/binding.h"

// A lambda's body is no operand of its call, so DuckDB's walks over a bound expression pass it by.
namespace varve::sql::dialect {

// Null unless it is a call, such as list_transform, that has a body.
duckdb::ListLambdaBindData* LambdaOf(const duckdb::Expression& expression);

// Computes each operand once, and then the body, which refers to them by their places from 1 on.
Bound BindLambda(duckdb::ClientContext& connection, Bound body, Arguments operands);

// Whether a copy could give another value. DuckDB also calls error() volatile, and guards each scalar subquery with it.
bool IsRandom(const duckdb::Expression& expression);

}  // namespace varve::sql::dialect

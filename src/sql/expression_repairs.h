#pragma once

#include <duckdb/planner/logical_operator.hpp>

// Ways around faults in how DuckDB 1.4.3 evaluates expressions. Both are for plans that are already optimised.
namespace varve::sql {

// When the operand of a TRY fails, DuckDB writes the NULLs into a validity mask that the failed attempt left shared
// with its input, so the input column loses values too. This gives every operand a vector of its own.
void ShieldInputsOfTry(duckdb::LogicalOperator& plan);

// DuckDB applies a function to a column's whole dictionary, with the values that a WHERE or CASE has set aside, unless
// the function says that it can fail, and many that can, such as json_extract, do not. This leaves the shortcut to
// functions that are known to be safe. Serialising a plan undoes it.
void MarkCallsThatCanFail(duckdb::LogicalOperator& plan);

}  // namespace varve::sql

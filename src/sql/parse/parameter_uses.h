#pragma once

#include <duckdb/parser/expression/function_expression.hpp>

#include "sql/syntax/parsed_query.h"

namespace varve::sql {

// Null for any other expression.
duckdb::FunctionExpression* AsTableChanges(duckdb::ParsedExpression& expression);

// Finds the query's cast_arrays. The rules of the dialect must not have taken those casts apart yet.
void NoteCastArrays(ParsedQuery& query);

// Finds the query's version_parameters and time_parameters, and sees to it that no parameter's value changes the
// name of a result column.
void NoteParameterUses(ParsedQuery& query);

}  // namespace varve::sql

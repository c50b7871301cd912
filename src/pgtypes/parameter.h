#pragma once

#include <duckdb.hpp>

#include "pgtypes/values.h"

namespace varve::pgtypes {

// A value of TypeOfOid(parameter.type), except that a numeric has its own width and scale (DOUBLE if no DECIMAL holds
// it). Untyped text stays VARCHAR. `context` gives the time zone. Throws 22P02, 22P03, 22021 or 0A000.
duckdb::Value ParameterValue(const Parameter& parameter, duckdb::ClientContext& context);

// For a parameter whose type was left open and inferred as `wanted`: reads PostgreSQL's spellings of that type, such as
// {1,2} for a list or \x00ff for a blob, and returns a value of that type.
duckdb::Value ParameterValue(const Parameter& parameter, const duckdb::LogicalType& wanted,
                             duckdb::ClientContext& context);

}  // namespace varve::pgtypes

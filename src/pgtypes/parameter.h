#pragma once

#include <duckdb.hpp>

#include "pgtypes/values.h"

namespace varve::pgtypes {

// A value of TypeOfOid(parameter.type), except that a numeric has its own width and scale, or is a wider integer.
// Untyped text stays VARCHAR. `context` gives the time zone. Throws 22P02, 22P03, 22003, 22021 or 0A000.
duckdb::Value ParameterValue(const Parameter& parameter, duckdb::ClientContext& context);

// For a parameter that is used as `wanted`: reads PostgreSQL's spellings of that type, such as {1,2} for a list or
// \x00ff for a blob, and JSON. It never rounds: where `wanted` is too coarse, the value has a finer type.
duckdb::Value ParameterValue(const Parameter& parameter, const duckdb::LogicalType& wanted,
                             duckdb::ClientContext& context);

// The same for a literal in quotes that is used as bytes or a nested value. NULL if it is in DuckDB's own spelling.
duckdb::Value QuotedValue(const std::string& text, const duckdb::LogicalType& wanted, duckdb::ClientContext& context);

struct BinaryArray {
  std::vector<uint32_t> sizes;                       // From the outermost dimension on. None if the array is empty.
  std::vector<std::optional<std::string>> elements;  // The bytes of each.
};

// Throws 22P03, or 0A000 for other dimensions than the type's, or another first index than 1.
BinaryArray SplitBinaryArray(std::string_view bytes, TypeOid element_type, size_t type_dimensions);

}  // namespace varve::pgtypes

#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include <optional>
#include <string>

#include "catalog/ids.h"

namespace varve::sql {

// The quoted name under which a summary's SQL knows a column of its table.
std::string TextOfColumn(catalog::ColumnId column);

// SQL in DuckDB's dialect that gives the same values and errors under any settings. Empty unless the expression reads
// only listed columns of `scan`, and is made of the few operations for which that is certain.
std::optional<std::string> TextOf(const duckdb::Expression& expression, duckdb::LogicalGet& scan);

// Empty if it reads a row or fails.
std::optional<duckdb::Value> ConstantOf(duckdb::ClientContext& connection, const duckdb::Expression& expression);

// What is left under the casts that only give an integer or a decimal more digits.
const duckdb::Expression& WithoutWidening(const duckdb::Expression& expression);
const duckdb::Expression& WithoutWidening(duckdb::Expression&&) = delete;
// Whether an equality of the two needs no other casts, which could make different values equal.
bool CompareAsTheyAre(const duckdb::LogicalType& one, const duckdb::LogicalType& other);

}  // namespace varve::sql

#pragma once

#include "embedded/jsonb.h"
#include "sql/dialect/rules.h"

// json and jsonb. Both are text, so one function serves both, and a cast of its result gives that jsonb's spelling.
namespace varve::sql::dialect {

// Each is in the file of its name.
void AddJsonBuilding(Rules& rules);
void AddJsonPaths(Rules& rules);
void AddJsonReading(Rules& rules);
void AddJsonSets(Rules& rules);
void AddJsonbOperators(Rules& rules);

inline bool IsJson(const duckdb::LogicalType& type) { return type.IsJSONType() || embedded::IsJsonb(type); }

// to_json
Bound BindAsJson(duckdb::ClientContext& connection, Bound value);
// Functions take an array of texts in this form, as JSON.
Bound BindTextsAsJson(duckdb::ClientContext& connection, Bound texts);

// As ->> gives it: a string without its quotes, and NULL for null.
std::optional<std::string> JsonAsText(std::string_view value);
// The index that a step of a path means in an array of that size, from 0 on. It may lie outside. Empty unless the step
// is an integer.
std::optional<int64_t> IndexOfStep(std::string_view step, size_t size);

}  // namespace varve::sql::dialect

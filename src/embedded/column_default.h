#pragma once

#include <duckdb/common/types/value.hpp>
#include <duckdb/parser/parsed_expression.hpp>

#include <string>

#include "catalog/write.pb.h"

namespace varve::embedded {

// What a new row gets that leaves the column out, and what the rows of a file without it have. Either may be NULL.
// The former may have more trailing spaces or places of a second than fit.
duckdb::Value DefaultValue(const catalog::pb::Column& column);
duckdb::Value AbsentValue(const catalog::pb::Column& column);

// Throws 22P02 unless the value fits the column's type, and 0A000 for a nested type or one with a time zone.
void SetDefault(catalog::pb::Column& column, const duckdb::Value& value);

// The default becomes one of the expressions of the clock, if `parsed` is one. Throws 0A000 unless the column holds
// dates or timestamps.
bool SetClockDefault(catalog::pb::Column& column, const duckdb::ParsedExpression& parsed);
// Null if it has none.
duckdb::unique_ptr<duckdb::ParsedExpression> DefaultExpression(const catalog::pb::Column& column);

// The text of its default_value, with no more places of a second than the column has.
std::string RoundedDefault(const catalog::pb::Column& column);

// For a column that is added.
void SetAbsentToDefault(catalog::pb::Column& column);

// To a wider type. Its absent value stays the same number, and its default is the one that was written.
void SetType(catalog::pb::Column& column, const std::string& type);

}  // namespace varve::embedded

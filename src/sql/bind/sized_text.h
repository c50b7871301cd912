#pragma once

#include "sql/bind/bound_query.h"

// DuckDB's types have no lengths, so varchar(n) and char(n) are followed through a bound plan instead.
namespace varve::sql {

// Has char(n) ignore a constant's trailing spaces, and show its own to patterns and to the client. Notes the lengths of
// the result's columns in the statement's state. Every bound plan needs it, since it also removes the binder's marks of
// casts to text.
void FollowTextLengths(BoundQuery& query, const duckdb::SQLStatement& statement);

}  // namespace varve::sql

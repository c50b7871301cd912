#pragma once

#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>

#include <vector>

#include "embedded/text_length.h"
#include "sql/bind/bound_query.h"
#include "sql/logical/plan_tree.h"

// DuckDB's types have no lengths, so varchar(n) and char(n) are followed through a bound plan instead.
namespace varve::sql {

// Has char(n) ignore a constant's trailing spaces, and show its own to patterns and to the client. Notes the lengths of
// the result's columns in the statement's state. Every bound plan needs it, since it also removes the binder's marks of
// casts to text.
void FollowTextLengths(BoundQuery& query, const duckdb::SQLStatement& statement);

std::vector<embedded::TextLength> TextLengthsOf(duckdb::ClientContext& connection,
                                                const duckdb::TableCatalogEntry& table);

// For a value that is written to a column of that length, if it has one.
ExpressionPtr Fitted(duckdb::ClientContext& connection, ExpressionPtr value, embedded::TextLength length);

}  // namespace varve::sql

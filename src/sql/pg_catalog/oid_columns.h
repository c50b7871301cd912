#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <span>

#include "sql/syntax/parsed_query.h"

namespace varve::sql::pg {

// The catalogs keep OIDs as BIGINT, which some drivers read as text. This gives the type oid to each column of a result
// that only passes on a catalog's OIDs. It finds the same ones before and after subqueries become joins.
void TypeOidColumns(const ParsedQuery& query, duckdb::LogicalOperator& plan, std::span<duckdb::LogicalType> types);

// Whether it is a scan of varve_catalog, whose listing declares that column an oid.
bool IsOidOfListing(const duckdb::FunctionData* scan, const std::string& column);

}  // namespace varve::sql::pg

#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <span>

#include "sql/syntax/parsed_query.h"

namespace varve::sql::pg {

// The catalogs keep OIDs as BIGINT, which some drivers read as text. This gives the type oid to each column of a result
// that only passes on a catalog's OIDs, "char" to the kind of a type, and name[] to each array_agg of its names. It
// finds the same ones before and after subqueries become joins.
void TypeOidColumns(const ParsedQuery& query, duckdb::LogicalOperator& plan, std::span<duckdb::LogicalType> types);

enum class CatalogValue : uint8_t { kOther, kOid, kByte, kName, kNames };

// What a scan of varve_catalog has in that column.
CatalogValue ValueInListing(const duckdb::FunctionData* scan, const std::string& column);

}  // namespace varve::sql::pg

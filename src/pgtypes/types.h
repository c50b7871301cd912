#pragma once

#include <duckdb.hpp>

#include <optional>
#include <span>
#include <string>

#include "pgtypes/oids.h"

// Which PostgreSQL type stands for which of DuckDB's.
namespace varve::pgtypes {

inline constexpr int32_t kModifierBias = 4;

struct PgType {
  TypeOid oid;
  TypeOid array;
  int16_t length;
  duckdb::LogicalTypeId parameter;
  char category;
  const char* name;
  const char* sql_name;
};

std::span<const PgType> PgTypes();

// Every type has one: what PostgreSQL lacks travels as numeric (wide integers), json (structs, maps, nested lists)
// or text.
TypeOid OidOf(const duckdb::LogicalType& type);
ResultColumn DescribeColumn(std::string name, const duckdb::LogicalType& type);

// The type of a parameter that the client declared; empty if it left the type open (0 or "unknown"). A numeric has no
// width before it has a value, so it is DECIMAL(38,10) here. Throws 0A000 for an OID that we do not know.
std::optional<duckdb::LogicalType> TypeOfOid(TypeOid oid);

}  // namespace varve::pgtypes

#pragma once

#include <duckdb/common/types.hpp>

namespace varve::pgtypes {

// Whether it is or holds a regclass or one of its kin: an OID whose text is its object's name.
bool HasObjectReference(const duckdb::LogicalType& type);
// With text in their place, which is how they leave a query.
duckdb::LogicalType WithObjectNames(const duckdb::LogicalType& type);
// Only results and parameters have it.
duckdb::LogicalType OidType();
// Only the elements of a result's arrays have it.
duckdb::LogicalType NameType();
// PostgreSQL calls it "char". Only a result has it.
duckdb::LogicalType ByteType();
// The catalogs keep OIDs as BIGINT, but drivers that ask about arrays can only be answered with oid[].
duckdb::LogicalType WithOidArrays(const duckdb::LogicalType& type);

}  // namespace varve::pgtypes

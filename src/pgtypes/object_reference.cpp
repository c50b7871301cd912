#include "pgtypes/object_reference.h"

#include <duckdb/common/type_visitor.hpp>

namespace varve::pgtypes {
namespace {

bool IsReference(const duckdb::LogicalType& type) {
  return type.id() == duckdb::LogicalType::BIGINT && type.HasAlias();
}

}  // namespace

bool HasObjectReference(const duckdb::LogicalType& type) {
  return type.AuxInfo() && duckdb::TypeVisitor::Contains(type, IsReference);
}

duckdb::LogicalType WithObjectNames(const duckdb::LogicalType& type) {
  if (!HasObjectReference(type)) return type;
  return duckdb::TypeVisitor::VisitReplace(
      type, [](const duckdb::LogicalType& part) { return IsReference(part) ? duckdb::LogicalType::VARCHAR : part; });
}

duckdb::LogicalType OidType() {
  duckdb::LogicalType oid = duckdb::LogicalType::UINTEGER;
  oid.SetAlias("oid");
  return oid;
}

duckdb::LogicalType NameType() {
  duckdb::LogicalType name = duckdb::LogicalType::VARCHAR;
  name.SetAlias("name");
  return name;
}

duckdb::LogicalType ByteType() {
  duckdb::LogicalType byte = duckdb::LogicalType::VARCHAR;
  byte.SetAlias("byte");
  return byte;
}

duckdb::LogicalType WithOidArrays(const duckdb::LogicalType& type) {
  return type == duckdb::LogicalType::LIST(duckdb::LogicalType::BIGINT) ? duckdb::LogicalType::LIST(OidType()) : type;
}

}  // namespace varve::pgtypes

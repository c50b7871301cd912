#pragma once

#include <duckdb/common/types.hpp>

namespace varve::pgtypes {

inline const duckdb::LogicalType& InnermostElement(const duckdb::LogicalType& type) {
  const duckdb::LogicalType* element = &type;
  while (element->id() == duckdb::LogicalTypeId::LIST) element = &duckdb::ListType::GetChildType(*element);
  return *element;
}

// A list of lists with this alias is sent as an array of several dimensions, and not as JSON.
inline constexpr const char* kDimensionsAlias = "pg_dimensions";

inline duckdb::LogicalType WithDimensions(const duckdb::LogicalType& type) {
  if (type.id() != duckdb::LogicalTypeId::LIST || InnermostElement(type).IsNested()) return type;
  const duckdb::LogicalType& element = duckdb::ListType::GetChildType(type);
  if (!element.IsNested()) return type;
  // A new type, since copies of one share their alias.
  auto array = duckdb::LogicalType::LIST(element);
  array.SetAlias(kDimensionsAlias);
  return array;
}

}  // namespace varve::pgtypes

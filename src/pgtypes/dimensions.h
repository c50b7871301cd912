#pragma once

#include <duckdb/common/types.hpp>

namespace varve::pgtypes {

inline const duckdb::LogicalType& InnermostElement(const duckdb::LogicalType& type) {
  const duckdb::LogicalType* element = &type;
  while (element->id() == duckdb::LogicalTypeId::LIST) element = &duckdb::ListType::GetChildType(*element);
  return *element;
}

inline size_t DimensionsOf(const duckdb::LogicalType& type) {
  if (type.id() == duckdb::LogicalTypeId::ARRAY) return 1 + DimensionsOf(duckdb::ArrayType::GetChildType(type));
  return type.id() == duckdb::LogicalTypeId::LIST ? 1 + DimensionsOf(duckdb::ListType::GetChildType(type)) : 0;
}

// A list of lists with this alias is sent as an array of several dimensions, and not as JSON.
inline constexpr const char* kDimensionsAlias = "pg_dimensions";

inline duckdb::LogicalType WithDimensions(const duckdb::LogicalType& type) {
  if (!type.IsNested()) return type;
  // PostgreSQL ignores the sizes in int[2][2].
  const auto lists = duckdb::ArrayType::ConvertToList(type);
  if (DimensionsOf(lists) < 2 || InnermostElement(lists).IsNested()) return type;
  // A new type, since copies of one share their alias.
  auto array = duckdb::LogicalType::LIST(duckdb::ListType::GetChildType(lists));
  array.SetAlias(kDimensionsAlias);
  return array;
}

}  // namespace varve::pgtypes

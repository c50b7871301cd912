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

}  // namespace varve::pgtypes

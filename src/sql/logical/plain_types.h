#pragma once

#include <duckdb/common/types.hpp>

#include <algorithm>
#include <array>

namespace varve::sql {

// Whether its values are compared as they are, with no collation, parts or normal form.
inline bool ComparesPlainly(const duckdb::LogicalType& type) {
  using enum duckdb::LogicalTypeId;
  if (type.HasAlias()) return false;
  if (type.id() == VARCHAR) return duckdb::StringType::GetCollation(type).empty();
  return type.IsNumeric() || std::ranges::contains(std::array{BOOLEAN, UUID, DATE, TIME, TIMESTAMP, TIMESTAMP_TZ,
                                                              TIMESTAMP_SEC, TIMESTAMP_MS, TIMESTAMP_NS},
                                                   type.id());
}

}  // namespace varve::sql

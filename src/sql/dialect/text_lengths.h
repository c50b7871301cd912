#pragma once

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types.hpp>
#include <duckdb/common/types/value.hpp>

#include "embedded/text_length.h"

// In PostgreSQL's dialect, the parser gives varchar(n) and char(n) as types that DuckDB does not know.
namespace varve::sql::dialect {

// nullif() of texts binds to a CASE whose ELSE has this alias, since a written CASE may have another type.
inline constexpr const char* kTextOfNullif = "text of nullif";

inline embedded::TextLength LengthOf(const duckdb::LogicalType& type) {
  if (type.id() != duckdb::LogicalTypeId::USER || !duckdb::UserType::GetSchema(type).empty()) return {};
  const std::string& name = duckdb::UserType::GetTypeName(type);
  if (name != "varchar" && name != "bpchar") return {};
  return {duckdb::UserType::GetTypeModifiers(type).at(0).GetValue<uint32_t>(), name == "bpchar"};
}

inline duckdb::LogicalType WithoutLengths(const duckdb::LogicalType& type) {
  const auto has_length = [](const duckdb::LogicalType& part) { return LengthOf(part).characters != 0; };
  if (!duckdb::TypeVisitor::Contains(type, has_length)) return type;
  return duckdb::TypeVisitor::VisitReplace(
      type, [&](const duckdb::LogicalType& part) { return has_length(part) ? duckdb::LogicalType::VARCHAR : part; });
}

}  // namespace varve::sql::dialect

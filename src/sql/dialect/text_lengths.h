#pragma once

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types.hpp>
#include <duckdb/common/types/value.hpp>

#include <cstdint>
#include <optional>

// In PostgreSQL's dialect, the parser gives varchar(n) and char(n) as types that DuckDB does not know.
namespace varve::sql::dialect {

struct TextLength {
  int32_t characters = 0;
  bool is_padded = false;
};

inline std::optional<TextLength> LengthOf(const duckdb::LogicalType& type) {
  if (type.id() != duckdb::LogicalTypeId::USER || !duckdb::UserType::GetSchema(type).empty()) return std::nullopt;
  const std::string& name = duckdb::UserType::GetTypeName(type);
  if (name != "varchar" && name != "bpchar") return std::nullopt;
  return TextLength{duckdb::UserType::GetTypeModifiers(type).at(0).GetValue<int32_t>(), name == "bpchar"};
}

inline duckdb::LogicalType WithoutLengths(const duckdb::LogicalType& type) {
  const auto has_length = [](const duckdb::LogicalType& part) { return LengthOf(part).has_value(); };
  if (!duckdb::TypeVisitor::Contains(type, has_length)) return type;
  return duckdb::TypeVisitor::VisitReplace(
      type, [&](const duckdb::LogicalType& part) { return has_length(part) ? duckdb::LogicalType::VARCHAR : part; });
}

}  // namespace varve::sql::dialect

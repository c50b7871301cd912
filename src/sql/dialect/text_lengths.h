#pragma once

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types.hpp>
#include <duckdb/common/types/value.hpp>

#include <algorithm>

#include "base/error.h"
#include "embedded/text_length.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"

// In PostgreSQL's dialect, the parser gives varchar(n) and char(n) as types that DuckDB does not know.
namespace varve::sql::dialect {

// nullif() of texts binds to a CASE whose ELSE has this alias, since a written CASE may have another type.
inline constexpr const char* kTextOfNullif = "text of nullif";
// The type's OID, of a text or an array of them. Only the bound plan tells whether that is a varchar or a char.
inline constexpr const char* kTypeOfText = "pg_type_of_text";

inline embedded::TextLength LengthOf(const duckdb::LogicalType& type) {
  if (type.id() != duckdb::LogicalTypeId::USER || !duckdb::UserType::GetSchema(type).empty()) return {};
  const std::string& name = duckdb::UserType::GetTypeName(type);
  if (name != "varchar" && name != "bpchar") return {};
  return {duckdb::UserType::GetTypeModifiers(type).at(0).GetValue<uint32_t>(), name == "bpchar"};
}

// Of a table's column. That of an array is its elements'.
inline embedded::TextLength LengthOfColumn(const duckdb::LogicalType& type) {
  if (!type.IsNested()) return LengthOf(type);
  const duckdb::LogicalType lists = duckdb::ArrayType::ConvertToList(type);
  const embedded::TextLength length = LengthOf(pgtypes::InnermostElement(lists));
  if (lists == type) return length;
  if (length.is_limited())
    throw Error(sqlstate::kNotSupported, "an array column with a size cannot limit its texts; use varchar(n)[]");
  return {};
}

// Of a text with that length, or of an array of them.
inline pgtypes::TypeOid OidOfText(embedded::TextLength length, const duckdb::LogicalType& type) {
  namespace oid = pgtypes::oid;
  const pgtypes::TypeOid text = length.is_padded ? oid::kBpchar : length ? oid::kVarchar : oid::kText;
  return type.IsNested() ? std::ranges::find(pgtypes::PgTypes(), text, &pgtypes::PgType::oid)->array : text;
}

inline duckdb::LogicalType WithoutLengths(const duckdb::LogicalType& type) {
  const auto has_length = [](const duckdb::LogicalType& part) { return LengthOf(part).characters != 0; };
  if (!duckdb::TypeVisitor::Contains(type, has_length)) return type;
  return duckdb::TypeVisitor::VisitReplace(
      type, [&](const duckdb::LogicalType& part) { return has_length(part) ? duckdb::LogicalType::VARCHAR : part; });
}

}  // namespace varve::sql::dialect

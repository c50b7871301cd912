#include "embedded/column_type.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/postgres_spellings.hpp>

#include <mutex>
#include <set>
#include <shared_mutex>
#include <unordered_map>

#include "base/text.h"
#include "catalog/limits.h"
#include "embedded/instance.h"
#include "embedded/jsonb.h"

namespace varve::embedded {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

constexpr size_t kMaxRememberedTypes = 4096;

// The parser leaves the names of extensions' types for a catalog to resolve.
LogicalType ResolveJson(const LogicalType& type) {
  return duckdb::TypeVisitor::VisitReplace(type, [](const LogicalType& part) {
    const std::string name = part.id() == LogicalTypeId::USER ? Lowercase(duckdb::UserType::GetTypeName(part)) : "";
    return name == "json" ? LogicalType::JSON() : name == "jsonb" ? JsonbType() : part;
  });
}

// Judges the outermost type only.
bool IsStorable(const LogicalType& type) {
  if (type.HasAlias()) return type.IsJSONType();
  switch (type.id()) {
    case LogicalTypeId::BOOLEAN:
    case LogicalTypeId::TINYINT:
    case LogicalTypeId::SMALLINT:
    case LogicalTypeId::INTEGER:
    case LogicalTypeId::BIGINT:
    case LogicalTypeId::UTINYINT:
    case LogicalTypeId::USMALLINT:
    case LogicalTypeId::UINTEGER:
    case LogicalTypeId::UBIGINT:
    case LogicalTypeId::FLOAT:
    case LogicalTypeId::DOUBLE:
    case LogicalTypeId::DECIMAL:
    case LogicalTypeId::BLOB:
    case LogicalTypeId::UUID:
    case LogicalTypeId::DATE:
    case LogicalTypeId::TIME:
    case LogicalTypeId::TIMESTAMP:
    case LogicalTypeId::TIMESTAMP_NS:
    case LogicalTypeId::TIMESTAMP_TZ:
    case LogicalTypeId::TIMESTAMP_SEC:
    case LogicalTypeId::TIMESTAMP_MS:
    case LogicalTypeId::TIME_NS:
    case LogicalTypeId::TIME_TZ:
    case LogicalTypeId::INTERVAL:
    case LogicalTypeId::HUGEINT:
    case LogicalTypeId::UHUGEINT:
    case LogicalTypeId::BIGNUM:
    case LogicalTypeId::BIT:
    case LogicalTypeId::ENUM:
    case LogicalTypeId::ARRAY:
    case LogicalTypeId::LIST:
    case LogicalTypeId::MAP:
      return true;
    case LogicalTypeId::VARCHAR:
      return duckdb::StringType::GetCollation(type).empty();
    case LogicalTypeId::STRUCT:
      return duckdb::StructType::GetChildCount(type) > 0 && !duckdb::StructType::IsUnnamed(type);
    default:
      return false;
  }
}

std::string Spelling(const LogicalType& type) {
  const bool collated = type.id() == LogicalTypeId::VARCHAR && !duckdb::StringType::GetCollation(type).empty();
  return collated ? "VARCHAR COLLATE " + duckdb::StringType::GetCollation(type) : type.ToString();
}

}  // namespace

LogicalType ParseType(const std::string& text) {
  static std::shared_mutex mutex;
  static std::unordered_map<std::string, LogicalType> remembered;
  {
    const std::shared_lock lock(mutex);
    if (const auto known = remembered.find(text); known != remembered.end()) return known->second;
  }
  const duckdb::PostgresSpellings never(false);  // Also while a statement is being parsed.
  LogicalType type = IntoDuckDb([&] { return ResolveJson(duckdb::TransformStringToLogicalType(text)); });
  const std::lock_guard lock(mutex);
  if (remembered.size() == kMaxRememberedTypes) remembered.clear();
  remembered.emplace(text, type);
  return type;
}

std::string ColumnTypeText(const LogicalType& type, const std::string& column) {
  const LogicalType resolved = ResolveJson(type);
  duckdb::TypeVisitor::Contains(resolved, [&](const LogicalType& part) {
    if (IsStorable(part) || IsJsonb(resolved)) return false;
    if (duckdb::PostgresSpellings::IsOpenNumeric(part)) {
      throw Error(sqlstate::kNotSupported, "column \"{}\": NUMERIC needs a precision and a scale, as in NUMERIC(18, 4)",
                  column);
    }
    throw Error(sqlstate::kNotSupported, "column \"{}\": a table cannot hold the type {}; cast it to another", column,
                Spelling(part));
  });
  return resolved.ToString();
}

std::vector<catalog::pb::Column> MakeColumns(const std::vector<std::string>& names,
                                             const std::vector<LogicalType>& types,
                                             std::span<const TextLength> lengths) {
  if (names.size() > catalog::kMaxColumns)
    throw Error("54011", "a table can have at most {} columns", catalog::kMaxColumns);
  std::vector<catalog::pb::Column> columns(names.size());
  std::set<std::string> seen;
  for (size_t i = 0; i < names.size(); ++i) {
    if (!seen.insert(Lowercase(names[i])).second) {
      throw Error(sqlstate::kDuplicateColumn, "column \"{}\" is named more than once", names[i]);
    }
    columns[i].set_id(i + 1);
    columns[i].set_name(names[i]);
    columns[i].set_type(ColumnTypeText(types[i], names[i]));
    if (i < lengths.size()) lengths[i].PutIn(columns[i]);
  }
  return columns;
}

}  // namespace varve::embedded

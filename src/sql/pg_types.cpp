#include "sql/pg_types.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "sql/pg_oids.h"

namespace varve::sql {
namespace {

using duckdb::LogicalType;
using Id = duckdb::LogicalTypeId;

struct PgType {
  TypeOid oid;
  TypeOid array;
  int16_t length;
  Id parameter;
};

constexpr auto kTypes = std::to_array<PgType>({
    {oid::kBool, 1000, 1, Id::BOOLEAN},        {oid::kBytea, 1001, -1, Id::BLOB},
    {oid::kChar, 1002, 1, Id::VARCHAR},        {oid::kName, 1003, 64, Id::VARCHAR},
    {oid::kInt8, 1016, 8, Id::BIGINT},         {oid::kInt2, 1005, 2, Id::SMALLINT},
    {oid::kInt4, 1007, 4, Id::INTEGER},        {oid::kText, 1009, -1, Id::VARCHAR},
    {oid::kOid, 1028, 4, Id::UINTEGER},        {oid::kJson, 199, -1, Id::VARCHAR},
    {oid::kFloat4, 1021, 4, Id::FLOAT},        {oid::kFloat8, 1022, 8, Id::DOUBLE},
    {oid::kBpchar, 1014, -1, Id::VARCHAR},     {oid::kVarchar, 1015, -1, Id::VARCHAR},
    {oid::kDate, 1182, 4, Id::DATE},           {oid::kTime, 1183, 8, Id::TIME},
    {oid::kTimestamp, 1115, 8, Id::TIMESTAMP}, {oid::kTimestampTz, 1185, 8, Id::TIMESTAMP_TZ},
    {oid::kInterval, 1187, 16, Id::INTERVAL},  {oid::kTimeTz, 1270, 12, Id::TIME_TZ},
    {oid::kNumeric, 1231, -1, Id::DECIMAL},    {oid::kUuid, 2951, 16, Id::UUID},
    {oid::kJsonb, 3807, -1, Id::VARCHAR},
});

const PgType* Find(TypeOid value, TypeOid PgType::* field) {
  const auto found = std::ranges::find(kTypes, value, field);
  return found == kTypes.end() ? nullptr : &*found;
}

// PostgreSQL's arrays are rectangular and hold no records that clients can read, so only flat lists become arrays.
TypeOid OidOfList(const LogicalType& element) {
  return element.IsNested() ? oid::kJson : Find(OidOf(element), &PgType::oid)->array;
}

}  // namespace

TypeOid OidOf(const LogicalType& type) {
  switch (type.id()) {
    case Id::TINYINT:
    case Id::UTINYINT:
      return oid::kInt2;
    case Id::USMALLINT:
      return oid::kInt4;
    case Id::UINTEGER:
      return oid::kInt8;
    case Id::UBIGINT:
    case Id::HUGEINT:
    case Id::UHUGEINT:
    case Id::BIGNUM:
      return oid::kNumeric;
    case Id::TIME_NS:
      return oid::kTime;
    case Id::TIMESTAMP_SEC:
    case Id::TIMESTAMP_MS:
    case Id::TIMESTAMP_NS:
      return oid::kTimestamp;
    case Id::VARCHAR:
      return type.IsJSONType() ? oid::kJson : oid::kText;
    case Id::LIST:
      return OidOfList(duckdb::ListType::GetChildType(type));
    case Id::ARRAY:
      return OidOfList(duckdb::ArrayType::GetChildType(type));
    case Id::STRUCT:
    case Id::MAP:
      return oid::kJson;
    default:
      const auto twin = std::ranges::find(kTypes, type.id(), &PgType::parameter);
      return twin == kTypes.end() ? oid::kText : twin->oid;
  }
}

ResultColumn DescribeColumn(std::string name, const LogicalType& type) {
  ResultColumn column{.name = std::move(name), .type = OidOf(type)};
  if (const PgType* scalar = Find(column.type, &PgType::oid)) column.length = scalar->length;
  if (type.id() == Id::DECIMAL) {
    constexpr int32_t kModifierBias = 4;
    column.modifier = (duckdb::DecimalType::GetWidth(type) << 16 | duckdb::DecimalType::GetScale(type)) + kModifierBias;
  }
  return column;
}

std::optional<LogicalType> TypeOfOid(TypeOid type) {
  if (oid::IsOpen(type)) return std::nullopt;
  if (const auto element = ElementOid(type)) return LogicalType::LIST(*TypeOfOid(*element));
  if (type == oid::kNumeric) return LogicalType::DECIMAL(38, 10);
  if (type == oid::kJson || type == oid::kJsonb) return LogicalType::JSON();
  if (const PgType* scalar = Find(type, &PgType::oid)) return LogicalType(scalar->parameter);
  throw Error(sqlstate::kNotSupported, "parameters of the type with OID {} are not supported", type);
}

std::optional<TypeOid> ElementOid(TypeOid type) {
  const PgType* element = Find(type, &PgType::array);
  return element ? std::optional(element->oid) : std::nullopt;
}

}  // namespace varve::sql

#include "pgtypes/types.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "embedded/jsonb.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/numeric.h"
#include "pgtypes/object_reference.h"
#include "pgtypes/oids.h"

namespace varve::pgtypes {
namespace {

using duckdb::LogicalType;
using Id = duckdb::LogicalTypeId;

constexpr auto kTypes = std::to_array<PgType>({
    {oid::kBool, 1000, 1, Id::BOOLEAN, 'B', "bool", "boolean"},
    {oid::kBytea, 1001, -1, Id::BLOB, 'U', "bytea", "bytea"},
    {oid::kChar, 1002, 1, Id::VARCHAR, 'Z', "char", "char"},
    {oid::kName, 1003, 64, Id::VARCHAR, 'S', "name", "name"},
    {oid::kInt8, 1016, 8, Id::BIGINT, 'N', "int8", "bigint"},
    {oid::kInt2, 1005, 2, Id::SMALLINT, 'N', "int2", "smallint"},
    {oid::kInt4, 1007, 4, Id::INTEGER, 'N', "int4", "integer"},
    {oid::kText, 1009, -1, Id::VARCHAR, 'S', "text", "text"},
    {oid::kInt2Vector, 1006, -1, Id::VARCHAR, 'A', "int2vector", "int2vector"},
    {oid::kOid, 1028, 4, Id::UINTEGER, 'N', "oid", "oid"},
    {oid::kJson, 199, -1, Id::VARCHAR, 'U', "json", "json"},
    {oid::kFloat4, 1021, 4, Id::FLOAT, 'N', "float4", "real"},
    {oid::kFloat8, 1022, 8, Id::DOUBLE, 'N', "float8", "double precision"},
    {oid::kBpchar, 1014, -1, Id::VARCHAR, 'S', "bpchar", "character"},
    {oid::kVarchar, 1015, -1, Id::VARCHAR, 'S', "varchar", "character varying"},
    {oid::kDate, 1182, 4, Id::DATE, 'D', "date", "date"},
    {oid::kTime, 1183, 8, Id::TIME, 'D', "time", "time without time zone"},
    {oid::kTimestamp, 1115, 8, Id::TIMESTAMP, 'D', "timestamp", "timestamp without time zone"},
    {oid::kTimestampTz, 1185, 8, Id::TIMESTAMP_TZ, 'D', "timestamptz", "timestamp with time zone"},
    {oid::kInterval, 1187, 16, Id::INTERVAL, 'T', "interval", "interval"},
    {oid::kTimeTz, 1270, 12, Id::TIME_TZ, 'D', "timetz", "time with time zone"},
    {oid::kNumeric, 1231, -1, Id::DECIMAL, 'N', "numeric", "numeric"},
    {oid::kUuid, 2951, 16, Id::UUID, 'U', "uuid", "uuid"},
    {oid::kJsonb, 3807, -1, Id::VARCHAR, 'U', "jsonb", "jsonb"},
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

std::span<const PgType> PgTypes() { return kTypes; }

TypeOid OidOf(const LogicalType& type) {
  switch (type.id()) {
    case Id::BIGINT:
      return HasObjectReference(type) ? oid::kText : oid::kInt8;
    case Id::TINYINT:
    case Id::UTINYINT:
      return oid::kInt2;
    case Id::USMALLINT:
      return oid::kInt4;
    case Id::UINTEGER:
      return type.HasAlias() ? oid::kOid : oid::kInt8;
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
      if (type.GetAlias() == "int2vector") return oid::kInt2Vector;
      if (type == NameType()) return oid::kName;
      if (type == ByteType()) return oid::kChar;
      if (type.GetAlias() == kNumericTextAlias) return oid::kNumeric;
      return type.IsJSONType() ? oid::kJson : embedded::IsJsonb(type) ? oid::kJsonb : oid::kText;
    case Id::LIST:
      return OidOfList(type.GetAlias() == kDimensionsAlias ? InnermostElement(type)
                                                           : duckdb::ListType::GetChildType(type));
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
  const LogicalType& item = ElementOid(column.type) ? InnermostElement(type) : type;
  if (item.id() == Id::DECIMAL) {
    column.modifier = (duckdb::DecimalType::GetWidth(item) << 16 | duckdb::DecimalType::GetScale(item)) + kModifierBias;
  }
  return column;
}

std::optional<LogicalType> TypeOfOid(TypeOid type) {
  if (oid::IsOpen(type)) return std::nullopt;
  if (const auto element = ElementOid(type)) return LogicalType::LIST(*TypeOfOid(*element));
  if (type == oid::kNumeric) return LogicalType::DECIMAL(38, 10);
  if (type == oid::kJson) return LogicalType::JSON();
  if (type == oid::kJsonb) return embedded::JsonbType();
  if (const PgType* scalar = Find(type, &PgType::oid)) return LogicalType(scalar->parameter);
  throw Error(sqlstate::kNotSupported, "parameters of the type with OID {} are not supported", type);
}

std::optional<TypeOid> ElementOid(TypeOid type) {
  const PgType* element = Find(type, &PgType::array);
  return element ? std::optional(element->oid) : std::nullopt;
}

}  // namespace varve::pgtypes

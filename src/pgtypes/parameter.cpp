#include "pgtypes/parameter.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <duckdb/common/types/decimal.hpp>
#include <duckdb/common/types/uuid.hpp>

#include <algorithm>
#include <bit>

#include "pgtypes/array_text.h"
#include "pgtypes/bytes.h"
#include "pgtypes/datetime.h"
#include "pgtypes/numeric.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"

namespace varve::pgtypes {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::Value;
using Id = duckdb::LogicalTypeId;
using Elements = std::vector<std::optional<std::string>>;

[[noreturn]] void FailInput(std::string_view text, const LogicalType& type) {
  constexpr size_t kShownCharacters = 200;
  throw Error(sqlstate::kInvalidText, "invalid input for type {}: \"{:.{}}\"", type.ToString(), text, kShownCharacters);
}

Value Convert(const Value& value, const LogicalType& type, ClientContext& context) {
  Value converted;
  std::string error;
  // Without strictness, DuckDB would round the text 1.5 to an integer.
  const bool strict = type.IsIntegral() && value.type().id() == Id::VARCHAR;
  if (!value.TryCastAs(context, type, converted, &error, strict)) FailInput(value.ToString(), type);
  return converted;
}

Value ParseBytea(std::string_view text) {
  std::string bytes;
  const bool valid =
      text.starts_with("\\x") ? absl::HexStringToBytes(text.substr(2), &bytes) : absl::CUnescape(text, &bytes);
  if (!valid) FailInput(text, LogicalType::BLOB);
  return Value::BLOB_RAW(bytes);
}

// A type just wide enough for a number such as -12.50 or 1E+3. DuckDB needs room for it before the exponent too.
LogicalType TypeOfNumeric(std::string_view text) {
  int32_t exponent = 0;
  const size_t e = text.find_first_of("eE");
  if (e != std::string_view::npos && !absl::SimpleAtoi(text.substr(e + 1), &exponent)) return LogicalType::DOUBLE;
  text = text.substr(0, e);
  text.remove_prefix(std::min(text.find_first_not_of("+-0"), text.size()));
  if (text.find_first_not_of("0123456789.") != std::string_view::npos) return LogicalType::DOUBLE;
  const int64_t point = std::min(text.find('.'), text.size());
  const int64_t scale = std::max<int64_t>(std::max<int64_t>(std::ssize(text) - point - 1, 0) - exponent, 0);
  const int64_t width = std::max<int64_t>(point + std::max(exponent, 0) + scale, 1);
  return width <= duckdb::Decimal::MAX_WIDTH_DECIMAL ? LogicalType::DECIMAL(width, scale) : LogicalType::DOUBLE;
}

Value ParseNumeric(const std::string& text, ClientContext& context) {
  return Convert(Value(text), TypeOfNumeric(text), context);
}

Value ParseText(const std::string& text, const LogicalType& type, ClientContext& context) {
  switch (type.id()) {
    case Id::BLOB:
      return ParseBytea(text);
    case Id::LIST: {
      if (text.starts_with('[')) return Convert(Value(text), type, context);  // DuckDB's own spelling.
      const LogicalType& element_type = duckdb::ListType::GetChildType(type);
      duckdb::vector<Value> elements;
      for (const auto& element : SplitArray(text)) {
        elements.push_back(element ? ParseText(*element, element_type, context) : Value(element_type));
      }
      return Value::LIST(element_type, std::move(elements));
    }
    default:
      return Convert(Value(text), type, context);
  }
}

Value ReadBinary(FieldReader& reader, TypeOid type, ClientContext& context) {
  switch (type) {
    case oid::kBool:
      return Value::BOOLEAN(reader.Int<uint8_t>() != 0);
    case oid::kInt2:
      return Value::SMALLINT(reader.Int<int16_t>());
    case oid::kInt4:
      return Value::INTEGER(reader.Int<int32_t>());
    case oid::kInt8:
      return Value::BIGINT(reader.Int<int64_t>());
    case oid::kOid:
      return Value::UINTEGER(reader.Int<uint32_t>());
    case oid::kFloat4:
      return Value::FLOAT(std::bit_cast<float>(reader.Int<uint32_t>()));
    case oid::kFloat8:
      return Value::DOUBLE(std::bit_cast<double>(reader.Int<uint64_t>()));
    case oid::kNumeric:
      return ParseNumeric(ReadBinaryNumeric(reader), context);
    case oid::kBytea:
      return Value::BLOB_RAW(std::string(reader.Rest()));
    case oid::kUuid:
      return Value::UUID(duckdb::UUID::FromUHugeint({reader.Int<uint64_t>(), reader.Int<uint64_t>()}));
    case oid::kDate:
      return Value::DATE(ReadBinaryDate(reader));
    case oid::kTime:
      return Value::TIME(ReadBinaryTime(reader));
    case oid::kTimeTz:
      return Value::TIMETZ(ReadBinaryTimeTz(reader));
    case oid::kTimestamp:
      return Value::TIMESTAMP(ReadBinaryTimestamp(reader));
    case oid::kTimestampTz:
      return Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(ReadBinaryTimestamp(reader)));
    case oid::kInterval:
      return Value::INTERVAL(ReadBinaryInterval(reader));
    default:
      if (type == oid::kJsonb && reader.Int<uint8_t>() != 1) {
        throw Error(sqlstate::kInvalidBinary, "unknown version of the binary jsonb format");
      }
      const std::string_view text = reader.Rest();
      CheckText(text);
      return Convert(Value(std::string(text)), *TypeOfOid(type), context);
  }
}

Elements SplitBinaryArray(std::string_view bytes, TypeOid element_type) {
  FieldReader reader(bytes, sqlstate::kInvalidBinary);
  const auto dimensions = reader.Int<uint32_t>();
  reader.Int<int32_t>();  // Whether it holds a NULL.
  if (const auto found = reader.Int<TypeOid>(); found != element_type) {
    throw Error(sqlstate::kInvalidBinary, "the array holds type {} instead of type {}", found, element_type);
  }
  if (dimensions > 1) FailArrayDimensions();
  Elements elements;
  if (dimensions == 1) {
    const auto count = reader.Int<uint32_t>();
    reader.Int<int32_t>();  // The first element's index.
    for (uint32_t i = 0; i < count; ++i) elements.push_back(reader.Sized());
  }
  reader.ExpectEnd();
  return elements;
}

Value ArrayValue(const Parameter& array, TypeOid element_oid, ClientContext& context) {
  Elements elements =
      array.format == Format::kText ? SplitArray(*array.bytes) : SplitBinaryArray(*array.bytes, element_oid);
  duckdb::vector<Value> values;
  std::optional<LogicalType> common;  // Numerics differ in width and scale.
  for (auto& element : elements) {
    const Value& value = values.emplace_back(ParameterValue({element_oid, array.format, std::move(element)}, context));
    if (!value.IsNull()) common = LogicalType::ForceMaxLogicalType(common.value_or(value.type()), value.type());
  }
  const LogicalType type = common.value_or(*TypeOfOid(element_oid));
  for (Value& value : values) value = Convert(value, type, context);
  return Value::LIST(type, std::move(values));
}

}  // namespace

Value ParameterValue(const Parameter& parameter, ClientContext& context) {
  const std::optional<LogicalType> type = TypeOfOid(parameter.type);
  if (!parameter.bytes) return type ? Value(*type) : Value();
  if (parameter.format == Format::kText || !type) CheckText(*parameter.bytes);
  if (!type) return {*parameter.bytes};
  if (const auto element = ElementOid(parameter.type)) return ArrayValue(parameter, *element, context);
  if (parameter.format == Format::kText) {
    return parameter.type == oid::kNumeric ? ParseNumeric(*parameter.bytes, context)
                                           : ParseText(*parameter.bytes, *type, context);
  }
  FieldReader reader(*parameter.bytes, sqlstate::kInvalidBinary);
  Value value = ReadBinary(reader, parameter.type, context);
  reader.ExpectEnd();
  return value;
}

Value ParameterValue(const Parameter& parameter, const LogicalType& wanted, ClientContext& context) {
  if (!parameter.bytes) return Value(wanted);
  if (!oid::IsOpen(parameter.type)) return Convert(ParameterValue(parameter, context), wanted, context);
  if (parameter.format == Format::kBinary) {
    return ParameterValue({OidOf(wanted), Format::kBinary, parameter.bytes}, wanted, context);
  }
  CheckText(*parameter.bytes);
  return ParseText(*parameter.bytes, wanted, context);
}

}  // namespace varve::pgtypes

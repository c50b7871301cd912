#include "pgtypes/parameter.h"

#include <absl/strings/escaping.h>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/types/uuid.hpp>
#include <duckdb/parser/written_values.hpp>

#include <algorithm>
#include <bit>

#include "pgtypes/array_text.h"
#include "pgtypes/bytes.h"
#include "pgtypes/datetime.h"
#include "pgtypes/nested_text.h"
#include "pgtypes/numeric.h"
#include "pgtypes/oids.h"
#include "pgtypes/truth.h"
#include "pgtypes/types.h"

namespace varve::pgtypes {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::Value;
using Id = duckdb::LogicalTypeId;
using Elements = std::vector<std::optional<std::string>>;

constexpr size_t kShownCharacters = 200;

[[noreturn]] void FailInput(std::string_view text, const LogicalType& type) {
  throw Error(sqlstate::kInvalidText, "invalid input for type {}: \"{:.{}}\"", type.ToString(), text, kShownCharacters);
}

Value Convert(const Value& value, const LogicalType& type, ClientContext& context) {
  Value converted;
  std::string error;
  const bool is_truth = type == LogicalType::BOOLEAN && value.type() == LogicalType::VARCHAR && !value.IsNull();
  const Value& given = is_truth ? Value(std::string(RespellTruth(duckdb::StringValue::Get(value)))) : value;
  if (!given.TryCastAs(context, type, converted, &error)) FailInput(value.ToString(), type);
  return converted;
}

Value ParseBytea(std::string_view text) {
  // No spelling of PostgreSQL's has a later \x. In DuckDB's, each takes two digits.
  if (Value escaped; text.find("\\x", 1) != std::string_view::npos) {
    std::string error;
    if (Value(std::string(text)).DefaultTryCastAs(LogicalType::BLOB, escaped, &error)) return escaped;
  }
  if (const auto hex = FromPostgresBytes(text)) return Value::BLOB(*hex);
  std::string bytes;
  if (text.starts_with("\\x") || !absl::CUnescape(text, &bytes)) FailInput(text, LogicalType::BLOB);
  return Value::BLOB_RAW(bytes);
}

// Of a type just wide enough, unless its fraction is long. NaN and infinity are DOUBLEs.
Value ParseNumeric(const std::string& text, ClientContext& context) {
  const duckdb::WrittenNumber number(text);
  if (!number.IsValid()) return Convert(Value(text), LogicalType::DOUBLE, context);
  Value exact = number.TryExact();
  if (!exact.IsNull()) return duckdb::WithRoomToCompute(std::move(exact));
  throw Error(sqlstate::kOutOfRange, "the number {:.{}} has more than the 38 digits that NUMERIC can hold; round it",
              text, kShownCharacters);
}

// DuckDB would round the text 1.5.
Value ParseInteger(const std::string& text, const LogicalType& type, ClientContext& context) {
  if (const duckdb::WrittenNumber number(text); number.IsValid() && !number.IsWhole()) FailInput(text, type);
  return Convert(Value(text), type, context);
}

// In the type's own unit if that loses nothing.
Value ParseCoarseTimestamp(const std::string& text, const LogicalType& type, ClientContext& context) {
  const Value exact = Convert(Value(text), LogicalType::TIMESTAMP, context);
  const Value rounded = Convert(exact, type, context);
  return Convert(rounded, LogicalType::TIMESTAMP, context) == exact ? rounded : exact;
}

// Casts them to a type that holds them all, and gives it: numbers differ in width and scale.
LogicalType Unify(duckdb::vector<Value>& values, const LogicalType& of_none, ClientContext& context) {
  std::optional<LogicalType> common;
  for (const Value& value : values) {
    if (!value.IsNull()) common = LogicalType::ForceMaxLogicalType(common.value_or(value.type()), value.type());
  }
  const LogicalType type = common.value_or(of_none);
  const auto is_exact = [](const Value& value) { return !value.IsNull() && !value.type().IsFloating(); };
  if (type.IsFloating() && std::ranges::any_of(values, is_exact)) {
    throw Error(
        sqlstate::kNotSupported,
        "an array of numerics cannot hold NaN or infinity beside exact numbers; send NULL, or an array of floats");
  }
  for (Value& value : values) value = Convert(value, type, context);
  return type;
}

Value ListOf(duckdb::vector<Value> elements, const LogicalType& of_none, ClientContext& context) {
  const LogicalType type = Unify(elements, of_none, context);
  return Value::LIST(type, std::move(elements));
}

Value ParseText(const std::string& text, const LogicalType& type, ClientContext& context);

// `texts` is of WithTextLeaves(type).
Value ParseLeaves(const Value& texts, const LogicalType& type, ClientContext& context) {
  if (texts.IsNull()) return Value(type);
  const auto parse_all = [&](const duckdb::vector<Value>& all, const LogicalType& element) {
    duckdb::vector<Value> parsed;
    for (const Value& each : all) parsed.push_back(ParseLeaves(each, element, context));
    return parsed;
  };
  switch (type.id()) {
    case Id::LIST: {
      const LogicalType& element = duckdb::ListType::GetChildType(type);
      return ListOf(parse_all(duckdb::ListValue::GetChildren(texts), element), element, context);
    }
    case Id::ARRAY: {
      auto elements = parse_all(duckdb::ArrayValue::GetChildren(texts), duckdb::ArrayType::GetChildType(type));
      const LogicalType element = Unify(elements, duckdb::ArrayType::GetChildType(type), context);
      return Value::ARRAY(element, std::move(elements));
    }
    case Id::MAP: {
      auto entries = parse_all(duckdb::MapValue::GetChildren(texts), duckdb::ListType::GetChildType(type));
      const LogicalType entry = Unify(entries, duckdb::ListType::GetChildType(type), context);
      duckdb::vector<Value> keys;
      duckdb::vector<Value> values;
      for (const Value& each : entries) {
        keys.push_back(duckdb::StructValue::GetChildren(each)[0]);
        values.push_back(duckdb::StructValue::GetChildren(each)[1]);
      }
      return Value::MAP(duckdb::StructType::GetChildType(entry, 0), duckdb::StructType::GetChildType(entry, 1),
                        std::move(keys), std::move(values));
    }
    case Id::STRUCT: {
      duckdb::child_list_t<Value> fields;
      for (const auto& [name, field] : duckdb::StructType::GetChildTypes(type)) {
        fields.emplace_back(name, ParseLeaves(duckdb::StructValue::GetChildren(texts)[fields.size()], field, context));
      }
      return Value::STRUCT(std::move(fields));
    }
    case Id::BLOB:
      return Convert(texts, type, context);
    default:
      return ParseText(duckdb::StringValue::Get(texts), type, context);
  }
}

Value SplitNested(const std::string& text, const LogicalType& type, ClientContext& context) {
  duckdb::Vector leaves(WithTextLeaves(type), 1);
  try {
    ReadNestedText(text, type, [](std::string_view, const LogicalType&) { return std::nullopt; }, leaves, 0);
    return leaves.GetValue(0);
  } catch (const Error&) {
    // DuckDB also takes a struct that lacks a field, but it would drop escapes.
    if (text.contains('\\')) throw;
    return Convert(Value(text), leaves.GetType(), context);
  }
}

bool IsNestedText(const LogicalType& type) {
  return type.IsNested() && !duckdb::TypeVisitor::Contains(type, Id::UNION);
}

Value ParseText(const std::string& text, const LogicalType& type, ClientContext& context) {
  if (type.id() == Id::LIST && !duckdb::ListType::GetChildType(type).IsNested() && !text.starts_with('[')) {
    const LogicalType& element_type = duckdb::ListType::GetChildType(type);
    duckdb::vector<Value> elements;
    for (const auto& element : SplitArray(text)) {
      elements.push_back(element ? ParseText(*element, element_type, context) : Value(element_type));
    }
    return ListOf(std::move(elements), element_type, context);
  }
  if (IsNestedText(type)) return ParseLeaves(SplitNested(text, type, context), type, context);
  if (type.IsIntegral() || type.id() == Id::BIGNUM) return ParseInteger(text, type, context);
  switch (type.id()) {
    case Id::BLOB:
      return ParseBytea(text);
    case Id::DECIMAL:
      return ParseNumeric(text, context);
    case Id::DATE:
      return Convert(Value(WithHyphens(text)), type, context);
    case Id::TIMESTAMP_SEC:
    case Id::TIMESTAMP_MS:
      return ParseCoarseTimestamp(text, type, context);
    default:
      return Convert(Value(text), type, context);
  }
}

// DuckDB's spelling escapes only quotes and backslashes.
bool HasJsonEscape(std::string_view text) {
  for (size_t at = text.find('\\'); at != std::string_view::npos; at = text.find('\\', at + 2)) {
    if (at + 1 < text.size() && std::string_view("/bfnrtu").contains(text[at + 1])) return true;
  }
  return false;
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

Value ArrayValue(const Parameter& array, TypeOid element_oid, ClientContext& context) {
  Elements elements = array.format == Format::kText ? SplitArray(*array.bytes)
                                                    : SplitBinaryArray(*array.bytes, element_oid, 1).elements;
  duckdb::vector<Value> values;
  for (auto& element : elements)
    values.push_back(ParameterValue({element_oid, array.format, std::move(element)}, context));
  return ListOf(std::move(values), *TypeOfOid(element_oid), context);
}

}  // namespace

BinaryArray SplitBinaryArray(std::string_view bytes, TypeOid element_type, size_t type_dimensions) {
  FieldReader reader(bytes, sqlstate::kInvalidBinary);
  const auto dimensions = reader.Int<uint32_t>();
  reader.Int<int32_t>();  // Whether it holds a NULL.
  const auto found = reader.Int<TypeOid>();
  const bool is_text = found == oid::kVarchar || found == oid::kBpchar;  // All three have one binary form.
  if (found != element_type && !(is_text && element_type == oid::kText)) {
    throw Error(sqlstate::kInvalidBinary, "the array holds type {} instead of type {}", found, element_type);
  }
  if (dimensions != 0 && dimensions != type_dimensions) {
    throw Error(sqlstate::kNotSupported, "the array has {} dimensions, but its type has {}", dimensions,
                type_dimensions);
  }
  BinaryArray array;
  uint64_t count = dimensions == 0 ? 0 : 1;
  for (uint32_t i = 0; i < dimensions; ++i) {
    // A count that the bytes cannot hold fails below.
    count = std::min<uint64_t>(count * array.sizes.emplace_back(reader.Int<uint32_t>()), bytes.size());
    if (const auto first_index = reader.Int<int32_t>(); first_index != 1 && count > 0) {
      throw Error(sqlstate::kNotSupported, "an array must start at the index 1, not at {}", first_index);
    }
  }
  if (count == 0) array.sizes.clear();
  while (array.elements.size() < count) array.elements.push_back(reader.Sized());
  reader.ExpectEnd();
  return array;
}

Value ParameterValue(const Parameter& parameter, ClientContext& context) {
  const std::optional<LogicalType> type = TypeOfOid(parameter.type);
  if (!parameter.bytes) return type ? Value(*type) : Value();
  if (parameter.format == Format::kText || !type) CheckText(*parameter.bytes);
  if (!type) return {*parameter.bytes};
  if (const auto element = ElementOid(parameter.type)) return ArrayValue(parameter, *element, context);
  if (parameter.format == Format::kText) return ParseText(*parameter.bytes, *type, context);
  FieldReader reader(*parameter.bytes, sqlstate::kInvalidBinary);
  Value value = ReadBinary(reader, parameter.type, context);
  reader.ExpectEnd();
  return value;
}

Value ParameterValue(const Parameter& parameter, const LogicalType& wanted, ClientContext& context) {
  if (!parameter.bytes) return Value(wanted);
  if (parameter.format == Format::kText) {
    CheckText(*parameter.bytes);
    return ParseText(*parameter.bytes, wanted, context);
  }
  if (oid::IsOpen(parameter.type)) return ParameterValue({OidOf(wanted), Format::kBinary, parameter.bytes}, context);
  FieldReader reader(*parameter.bytes, sqlstate::kInvalidBinary);
  if (parameter.type != oid::kNumeric) return ParseText(ParameterValue(parameter, context).ToString(), wanted, context);
  const std::string digits = ReadBinaryNumeric(reader);
  reader.ExpectEnd();
  return ParseText(digits, wanted, context);
}

Value QuotedValue(const std::string& text, const LogicalType& wanted, ClientContext& context) {
  if (wanted.id() == Id::BLOB) {
    const auto bytes = FromHexOrOctalBytes(text);
    return bytes ? Convert(Value(*bytes), wanted, context) : Value();
  }
  const bool is_sequence = wanted.id() == Id::LIST || wanted.id() == Id::ARRAY;
  const bool is_foreign = HasJsonEscape(text) || (is_sequence && text.starts_with('{')) ||
                          (wanted.id() == Id::MAP && text.starts_with("{\""));
  return is_foreign && IsNestedText(wanted) ? ParseText(text, wanted, context) : Value();
}

}  // namespace varve::pgtypes

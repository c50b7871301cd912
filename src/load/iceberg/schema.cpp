#include "load/iceberg/schema.h"

#include <duckdb.hpp>

#include <array>
#include <set>

#include "base/crypto.h"
#include "base/error.h"
#include "base/text.h"
#include "embedded/column_type.h"
#include "load/support/session.h"

namespace varve::load::iceberg {
namespace {

using duckdb::LogicalTypeId;
using duckdb::Value;

constexpr size_t kMostDepth = 64;
constexpr auto kLeafTypes =
    std::to_array<std::pair<const char*, const char*>>({{"boolean", "BOOLEAN"},
                                                        {"int", "INTEGER"},
                                                        {"long", "BIGINT"},
                                                        {"float", "FLOAT"},
                                                        {"double", "DOUBLE"},
                                                        {"date", "DATE"},
                                                        {"time", "TIME"},
                                                        {"timestamp", "TIMESTAMP"},
                                                        {"timestamptz", "TIMESTAMP WITH TIME ZONE"},
                                                        {"timestamp_ns", "TIMESTAMP_NS"},
                                                        {"timestamptz_ns", "TIMESTAMP_NS"},
                                                        {"string", "VARCHAR"},
                                                        {"unknown", "VARCHAR"},
                                                        {"uuid", "UUID"},
                                                        {"binary", "BLOB"}});

void CheckDepth(size_t depth) {
  if (depth > kMostDepth) throw Error(sqlstate::kNotSupported, "its types are nested more than {} deep", kMostDepth);
}

std::string LeafType(const std::string& type, const std::string& column) {
  for (const auto& [name, ours] : kLeafTypes) {
    if (type == name) return ours;
  }
  if (type.starts_with("fixed[")) return "BLOB";
  constexpr std::string_view kDecimal = "decimal(";
  if (type.starts_with(kDecimal) && type.find_first_not_of("0123456789, )", kDecimal.size()) == std::string::npos) {
    return embedded::ParseType(type).ToString();
  }
  throw Error(sqlstate::kNotSupported, "column \"{}\" has the type {:.40?}, which is not supported", column, type);
}

std::string CastSql(const std::string& sql, const pb::Field& leaf) {
  return fmt::format("CAST({} AS {})", sql, leaf.type());
}

// A literal could hold neither a zero byte nor bad UTF-8.
std::string BytesSql(std::string_view bytes) { return fmt::format("unhex('{}')", Hex(bytes)); }

// Of a value as Iceberg spells it in JSON.
std::string SingleValueSql(const pb::Field& leaf, const Json& value) {
  if (leaf.kind() != pb::Field::LEAF || value.is_structured()) {
    throw Error(sqlstate::kNotSupported, "column \"{}\" has a nested default, which is not supported", leaf.name());
  }
  if (value.is_number_float()) return CastSql(Literal(fmt::to_string(value.get<double>())), leaf);
  const std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  const std::string sql = fmt::format("decode({})", BytesSql(text));
  return leaf.type() == "BLOB" ? fmt::format("unhex({})", sql) : CastSql(sql, leaf);
}

void ParseType(const Json& type, size_t depth, pb::Field& field);

// Without its type.
pb::Field ParseHead(const Json& text) {
  pb::Field field;
  field.set_id(text.at("id").get<int32_t>());
  field.set_name(text.at("name").get<std::string>());
  if (field.name().contains('\0')) throw Error(sqlstate::kNotSupported, "a column's name has a zero byte");
  if (!text.value("required", false)) field.set_absent("NULL");
  return field;
}

pb::Field ParseField(const Json& text, size_t depth) {
  pb::Field field = ParseHead(text);
  ParseType(text.at("type"), depth, field);
  if (const Json& initial = Member(text, "initial-default"); !initial.is_null()) {
    field.set_absent(SingleValueSql(field, initial));
  }
  return field;
}

void ParseType(const Json& type, size_t depth, pb::Field& field) {
  CheckDepth(depth);
  if (type.is_string()) {
    field.set_type(LeafType(type.get<std::string>(), field.name()));
    return field.set_is_instant(type.get<std::string>().starts_with("timestamptz"));
  }
  const auto add_part = [&](const std::string& name) {
    pb::Field& part = *field.add_children();
    part.set_id(type.at(name + "-id").get<int32_t>());
    part.set_name(name);
    ParseType(type.at(name), depth + 1, part);
  };
  if (type.at("type") == "list") {
    field.set_kind(pb::Field::LIST);
    add_part("element");
  } else if (type.at("type") == "map") {
    field.set_kind(pb::Field::MAP);
    add_part("key");
    add_part("value");
  } else {
    field.set_kind(pb::Field::STRUCT);
    for (const Json& part : type.at("fields")) *field.add_children() = ParseField(part, depth + 1);
    if (field.children().empty()) throw Error(sqlstate::kNotSupported, "a struct without fields is not supported");
  }
}

std::optional<pb::Field> FindPathBelow(const Json& type, int32_t id, size_t depth) {
  CheckDepth(depth);
  for (const Json& field : Member(type, "fields")) {
    if (field.at("id") == id && field.at("type").is_string()) return ParseField(field, depth);
    auto found = FindPathBelow(field.at("type"), id, depth + 1);
    if (!found) continue;
    pb::Field parent = ParseHead(field);
    parent.set_kind(pb::Field::STRUCT);
    *parent.add_children() = *std::move(found);
    return parent;
  }
  return std::nullopt;
}

void CheckIds(const pb::Field& parent, std::set<int32_t>& seen) {
  for (const pb::Field& field : parent.children()) {
    if (!seen.insert(field.id()).second) throw Error(sqlstate::kBadFile, "its schema has the ID {} twice", field.id());
    CheckIds(field, seen);
  }
}

void AddMappedNames(const Json& fields, size_t depth, pb::MappedName& parent) {
  CheckDepth(depth);
  for (const Json& field : fields) {
    pb::MappedName& child = *parent.add_children();
    if (const Json& id = Member(field, "field-id"); !id.is_null()) child.set_id(id.get<int32_t>());
    for (const Json& name : field.at("names")) child.add_names(name.get<std::string>());
    AddMappedNames(Member(field, "fields"), depth + 1, child);
  }
}

// Through text, so that the cast refuses a number that is too large for the type.
std::string DecimalText(std::string_view bytes, uint8_t scale) {
  if (bytes.empty() || bytes.size() > sizeof(__int128_t)) throw Error(sqlstate::kBadFile, "a decimal is malformed");
  __uint128_t bits = (bytes[0] & 0x80) != 0 ? ~__uint128_t{0} : 0;
  for (const char byte : bytes) bits = bits << 8 | static_cast<uint8_t>(byte);
  const bool is_negative = static_cast<__int128_t>(bits) < 0;
  std::string text = fmt::format("{}{:0{}}", is_negative ? "-" : "", is_negative ? -bits : bits, scale + 1);
  return text.insert(text.size() - scale, ".");
}

duckdb::LogicalType TypeOf(const pb::Field& field) {
  using duckdb::LogicalType;
  if (field.kind() == pb::Field::LEAF) return embedded::ParseType(field.type());
  if (field.kind() == pb::Field::LIST) return LogicalType::LIST(TypeOf(field.children(0)));
  if (field.kind() == pb::Field::MAP) return LogicalType::MAP(TypeOf(field.children(0)), TypeOf(field.children(1)));
  duckdb::child_list_t<LogicalType> members;
  for (const pb::Field& member : field.children()) members.emplace_back(member.name(), TypeOf(member));
  return LogicalType::STRUCT(std::move(members));
}

}  // namespace

std::vector<catalog::pb::Column> ColumnsOf(const pb::Field& schema) {
  std::vector<std::string> names;
  std::vector<duckdb::LogicalType> types;
  for (const pb::Field& field : schema.children()) {
    names.push_back(field.name());
    types.push_back(TypeOf(field));
  }
  return embedded::MakeColumns(names, types);
}

const Json& Member(const Json& object, const char* name) {
  static const Json kNull;
  const auto found = object.find(name);
  return found == object.end() ? kNull : *found;
}

std::string NameOfLeafType(const std::string& type) {
  for (const auto& [name, ours] : kLeafTypes) {
    if (type == ours) return name;
  }
  if (type.starts_with("DECIMAL(")) return Lowercase(type);
  throw Error(sqlstate::kNotSupported, "Iceberg has no type for {}", type);
}

pb::Field ParseSchema(const Json& schema) {
  pb::Field root;
  ParseType(schema, 0, root);
  if (root.kind() != pb::Field::STRUCT) throw Error(sqlstate::kBadFile, "its schema is not a struct");
  std::set<int32_t> ids;
  CheckIds(root, ids);
  return root;
}

std::optional<pb::Field> FindPath(const Json& schema, int32_t leaf_id) { return FindPathBelow(schema, leaf_id, 0); }

pb::Field LeafOf(const pb::Field& path) { return path.children().empty() ? path : LeafOf(path.children(0)); }

pb::MappedName ParseNameMapping(const Json& mapping) {
  pb::MappedName root;
  AddMappedNames(mapping, 0, root);
  return root;
}

std::string PartitionValueSql(const pb::Field& leaf, const Json& value) {
  if (value.is_null()) return "NULL";
  const auto spelled = [&](const Value& typed) { return CastSql(Literal(typed.ToString()), leaf); };
  switch (const duckdb::LogicalType type = embedded::ParseType(leaf.type()); type.id()) {
    case LogicalTypeId::DATE:
      return spelled(Value::DATE(duckdb::date_t(value.get<int32_t>())));
    case LogicalTypeId::TIME:
      return fmt::format("TIME '00:00' + to_microseconds({})", value.get<int64_t>());
    case LogicalTypeId::TIMESTAMP:
      return spelled(Value::TIMESTAMP(duckdb::timestamp_t(value.get<int64_t>())));
    case LogicalTypeId::TIMESTAMP_TZ:
      return spelled(Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(value.get<int64_t>())));
    case LogicalTypeId::TIMESTAMP_NS:
      return fmt::format("make_timestamp_ns({})", value.get<int64_t>());
    case LogicalTypeId::DECIMAL:
      return spelled(DecimalText(BytesOf(value), duckdb::DecimalType::GetScale(type)));
    case LogicalTypeId::BLOB:
      return BytesSql(BytesOf(value));
    case LogicalTypeId::UUID:
      return value.is_binary() ? spelled(Hex(BytesOf(value))) : SingleValueSql(leaf, value);
    default:
      return SingleValueSql(leaf, value);
  }
}

}  // namespace varve::load::iceberg

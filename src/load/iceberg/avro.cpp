#include "load/iceberg/avro.h"

#include <deque>
#include <set>
#include <vector>

#include "base/crypto.h"
#include "base/error.h"
#include "load/iceberg/compression.h"

namespace varve::load::iceberg {
namespace {

constexpr std::string_view kMagic = "Obj\x01";
constexpr size_t kSyncBytes = 16;
constexpr size_t kMostDepth = 32;
constexpr size_t kMostJsonDepth = 256;
// A null or an empty record takes no bytes, so a small file could otherwise hold any number of them.
constexpr size_t kMostValuesPerByte = 8;
constexpr size_t kMostValuesPerRecord = 1 << 20;
// Each record has a copy of its fields' names, so a long name counts as further values.
constexpr size_t kBytesOfValue = 64;

[[noreturn]] void Fail(std::string_view why) { throw Error(sqlstate::kBadFile, "it is not valid Avro: {}", why); }

struct Type {
  enum class Kind { kNull, kBoolean, kLong, kFloat, kDouble, kBytes, kString, kFixed, kRecord, kArray, kMap, kUnion };

  Kind kind = Kind::kUnion;
  std::vector<const Type*> parts;
  std::vector<std::string> names;
  size_t fixed_bytes = 0;
  bool is_decimal = false;
};
using enum Type::Kind;

class Schema {
 public:
  explicit Schema(const Json& text, const NamesById* names = nullptr) : names_(names), root_(Add(text, 0)) {}
  const Type& root() const { return *root_; }

 private:
  const Type* Add(const Json& text, size_t depth) {
    static const std::map<std::string, Type::Kind> kKinds = {
        {"null", kNull},     {"boolean", kBoolean}, {"int", kLong},    {"long", kLong},     {"enum", kLong},
        {"float", kFloat},   {"double", kDouble},   {"bytes", kBytes}, {"string", kString}, {"fixed", kFixed},
        {"record", kRecord}, {"array", kArray},     {"map", kMap}};
    if (depth > kMostDepth) Fail("its schema is too deep");
    Type type;
    if (text.is_array()) {
      for (const Json& branch : text) type.parts.push_back(Add(branch, depth + 1));
      return &types_.emplace_back(std::move(type));
    }
    const Json& name = text.is_object() ? text.at("type") : text;
    if (text.is_object() && !name.is_string()) return Add(name, depth + 1);
    const auto kind = kKinds.find(name.get<std::string>());
    if (kind == kKinds.end()) {
      const auto known = named_.find(ShortName(name));
      if (known == named_.end()) Fail("its schema has an unknown type");
      return known->second;
    }
    type.kind = kind->second;
    type.is_decimal = text.is_object() && text.value("logicalType", "") == "decimal";
    if (type.kind == kFixed) type.fixed_bytes = text.at("size").get<size_t>();
    if (type.kind == kArray) type.parts = {Add(text.at("items"), depth + 1)};
    if (type.kind == kMap) type.parts = {Add(text.at("values"), depth + 1)};
    if (type.kind == kRecord) {
      std::set<std::string> seen;
      for (const Json& field : text.at("fields")) {
        type.names.push_back(NameOf(field));
        if (!seen.insert(type.names.back()).second) Fail("a record has a field twice");
        type.parts.push_back(Add(field.at("type"), depth + 1));
      }
    }
    const Type* added = &types_.emplace_back(std::move(type));
    if (text.contains("name")) named_[ShortName(text.at("name"))] = added;
    return added;
  }

  std::string NameOf(const Json& field) const {
    if (names_ == nullptr || !field.contains("field-id")) return field.at("name").get<std::string>();
    const auto id = field.at("field-id").get<int64_t>();
    return names_->contains(id) ? names_->at(id) : NameOfOtherId(id);
  }

  static std::string ShortName(const Json& name) {
    const auto full = name.get<std::string>();
    return full.substr(full.rfind('.') + 1);
  }

  const NamesById* names_;
  std::deque<Type> types_;
  std::map<std::string, const Type*> named_;
  const Type* root_;
};

class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : rest_(bytes), most_values_(kMostValuesPerByte * bytes.size()) {}

  bool at_end() const { return rest_.empty(); }

  std::string_view Take(uint64_t count) {
    if (count > rest_.size()) Fail("it ends early");
    return std::exchange(rest_, rest_.substr(count)).substr(0, count);
  }

  int64_t Long() {
    uint64_t zigzag = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = static_cast<uint8_t>(Take(1)[0]);
      zigzag |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return static_cast<int64_t>((zigzag >> 1) ^ -(zigzag & 1));
    }
    Fail("a number is too long");
  }

  std::string_view Bytes() { return Take(Long()); }

  // Of an array or a map. A negative count is followed by the size of its items.
  void ForEachItem(const std::function<void()>& read) {
    while (const int64_t count = Long()) {
      if (count < 0) Long();
      for (uint64_t left = count < 0 ? -static_cast<uint64_t>(count) : count; left > 0; --left) read();
    }
  }

  Json Record(const Type& type) {
    values_before_record_ = values_;
    return Value(type, 0);
  }

 private:
  template <typename Number>
  Number Raw() {
    Number number = 0;
    Take(sizeof number).copy(reinterpret_cast<char*>(&number), sizeof number);
    return number;
  }

  Json Value(const Type& type, size_t depth) {
    if (++values_ > std::min(most_values_, values_before_record_ + kMostValuesPerRecord) || depth > kMostDepth) {
      Fail("it has too many values");
    }
    Json value;
    switch (type.kind) {
      case kNull:
        break;
      case kBoolean:
        return Raw<uint8_t>() != 0;
      case kLong:
        return Long();
      case kFloat:
        return Raw<float>();
      case kDouble:
        return Raw<double>();
      case kString:
        return Bytes();
      case kBytes:
      case kFixed: {
        const std::string_view bytes = type.kind == kFixed ? Take(type.fixed_bytes) : Bytes();
        // Equal decimals are then equal values, whatever their precision.
        return BinaryOf(type.is_decimal ? WithoutSignPadding(bytes) : bytes);
      }
      case kUnion: {
        const uint64_t branch = Long();
        if (branch >= type.parts.size()) Fail("a union has no such branch");
        return Value(*type.parts[branch], depth + 1);
      }
      case kRecord: {
        Json::object_t fields;
        fields.reserve(type.parts.size());
        for (size_t i = 0; i < type.parts.size(); ++i) {
          values_ += type.names[i].size() / kBytesOfValue;
          fields.emplace_back(type.names[i], Value(*type.parts[i], depth + 1));
        }
        return Json(std::move(fields));  // NOLINT(modernize-return-braced-init-list): braces would make an array.
      }
      case kArray:
        value = Json::array();
        ForEachItem([&] { value.push_back(Value(*type.parts[0], depth + 1)); });
        break;
      case kMap:
        value = Json::array();
        ForEachItem([&] { value.push_back({{"key", Bytes()}, {"value", Value(*type.parts[0], depth + 1)}}); });
    }
    return value;
  }

  std::string_view rest_;
  const size_t most_values_;
  size_t values_ = 0;
  size_t values_before_record_ = 0;
};

void AppendLong(std::string& out, int64_t number) {
  uint64_t zigzag = (static_cast<uint64_t>(number) << 1) ^ static_cast<uint64_t>(number >> 63);
  for (; zigzag >= 0x80; zigzag >>= 7) out += static_cast<char>(zigzag | 0x80);
  out += static_cast<char>(zigzag);
}

void AppendBytes(std::string& out, std::string_view bytes) {
  AppendLong(out, std::ssize(bytes));
  out += bytes;
}

void Append(std::string& out, const Type& type, const Json& value) {
  switch (type.kind) {
    case kLong:
      return AppendLong(out, value.get<int64_t>());
    case kString:
      return AppendBytes(out, value.get<std::string>());
    case kBytes:
      return AppendBytes(out, BytesOf(value));
    case kUnion:
      AppendLong(out, value.is_null() ? 0 : 1);
      if (!value.is_null()) Append(out, *type.parts[1], value);
      return;
    case kRecord:
      for (size_t i = 0; i < type.parts.size(); ++i) Append(out, *type.parts[i], value.value(type.names[i], Json()));
      return;
    default:
      VARVE_CHECK(type.kind == kArray);
      if (!value.empty()) AppendLong(out, std::ssize(value));
      for (const Json& item : value) Append(out, *type.parts[0], item);
      AppendLong(out, 0);
  }
}

void CheckDepth(const nlohmann::json& value, size_t depth) {
  if (depth > kMostJsonDepth) throw Error(sqlstate::kBadFile, "its JSON is nested too deeply");
  if (!value.is_structured()) return;
  for (const nlohmann::json& part : value) CheckDepth(part, depth + 1);
}

}  // namespace

// An ordered object's own parser would search all its keys for each new one.
Json ParseJson(std::string_view text) {
  const auto value = nlohmann::json::parse(text);
  CheckDepth(value, 0);
  return value;
}

void ReadAvro(std::string_view file, const NamesById& names, const std::function<void(const Json&)>& take) {
  if (!file.starts_with(kMagic)) Fail("it does not begin as such a file does");
  Decoder outer(file.substr(kMagic.size()));
  std::string_view codec = "null";
  std::string_view schema_text;
  outer.ForEachItem([&] {
    const std::string_view key = outer.Bytes();
    const std::string_view value = outer.Bytes();
    if (key == "avro.codec") codec = value;
    if (key == "avro.schema") schema_text = value;
  });
  const Schema schema(ParseJson(schema_text), &names);
  for (const std::string_view sync = outer.Take(kSyncBytes); !outer.at_end();) {
    const int64_t count = outer.Long();
    const std::string block = Unpack(codec, outer.Bytes());
    Decoder records(block);
    for (int64_t i = 0; i < count; ++i) take(records.Record(schema.root()));
    if (!records.at_end() || outer.Take(kSyncBytes) != sync) Fail("a block does not end where it should");
  }
}

std::string WriteAvro(const Json& schema, std::map<std::string, std::string> metadata, std::span<const Json> records) {
  metadata["avro.schema"] = schema.dump();
  metadata["avro.codec"] = "null";
  std::string file(kMagic);
  AppendLong(file, std::ssize(metadata));
  for (const auto& [key, value] : metadata) {
    AppendBytes(file, key);
    AppendBytes(file, value);
  }
  AppendLong(file, 0);
  const std::string sync = fmt::format("{:016x}", RandomId());
  file += sync;
  for (const Schema types(schema); const Json& record : records) {
    std::string block;
    Append(block, types.root(), record);
    AppendLong(file, 1);
    AppendBytes(file, block);
    file += sync;
  }
  return file;
}

std::string_view WithoutSignPadding(std::string_view number) {
  while (number.size() > 1 && number[0] == ((number[1] & 0x80) != 0 ? '\xff' : '\0')) number.remove_prefix(1);
  return number;
}

}  // namespace varve::load::iceberg

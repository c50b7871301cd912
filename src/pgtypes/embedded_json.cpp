#include "pgtypes/embedded_json.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <span>
#include <string>
#include <vector>

#include "embedded/jsonb.h"

namespace varve::pgtypes {
namespace {

using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Vector;
using Texts = std::vector<std::string>;

// No program lays JSON out like this.
constexpr std::string_view kOpeningMark = " \t";
constexpr std::string_view kClosingMark = "\t ";
constexpr std::string_view kNull = "null";

bool IsJson(const LogicalType& type) { return type.IsJSONType() || embedded::IsJsonb(type); }

std::string_view TextAt(Vector& texts, idx_t row) {
  const duckdb::string_t& text = duckdb::FlatVector::GetData<duckdb::string_t>(texts)[row];
  return {text.GetData(), text.GetSize()};
}

class Writer {
 public:
  explicit Writer(duckdb::ClientContext& context) : context_(context) {}

  Texts Write(Vector& values, idx_t count) const {
    if (count == 0) return {};
    const LogicalType& type = values.GetType();
    if (!IsJson(type) && !HasEmbeddedJson(type)) return WriteByCast(values, count);
    values.Flatten(count);
    const Texts parts = PartsOf(values, count);
    Texts texts(count, std::string(kNull));
    for (idx_t row = 0; row < count; ++row) {
      if (!duckdb::FlatVector::IsNull(values, row)) texts[row] = Join(values, row, parts);
    }
    return texts;
  }

 private:
  // As a struct's field, since the cast would parse a text that stood alone.
  Texts WriteByCast(Vector& values, idx_t count) const {
    constexpr std::string_view kStart = R"({"v":)";
    Vector wrapped(LogicalType::STRUCT({{"v", values.GetType()}}), count);
    duckdb::StructVector::GetEntries(wrapped).front()->Reference(values);
    Vector json(LogicalType::JSON(), count);
    duckdb::VectorOperations::Cast(context_, wrapped, json, count);
    json.Flatten(count);
    Texts texts;
    for (idx_t row = 0; row < count; ++row) {
      texts.emplace_back(absl::StripSuffix(TextAt(json, row).substr(kStart.size()), "}"));
    }
    return texts;
  }

  Texts WriteMembers(Vector& keys, Vector& values, idx_t count) const {
    if (count == 0) return {};
    Vector names(LogicalType::VARCHAR, count);
    duckdb::VectorOperations::DefaultCast(keys, names, count);
    Texts members = WriteByCast(names, count);
    for (idx_t i = 0; const std::string& value : Write(values, count)) (members[i++] += ':') += value;
    return members;
  }

  // The elements or members of all rows, each row's side by side.
  Texts PartsOf(Vector& values, idx_t count) const {
    const LogicalType& type = values.GetType();
    if (IsJson(type)) return {};
    if (type.id() == LogicalTypeId::ARRAY) {
      return Write(duckdb::ArrayVector::GetEntry(values), count * duckdb::ArrayType::GetSize(type));
    }
    if (type.id() == LogicalTypeId::LIST) {
      return Write(duckdb::ListVector::GetEntry(values), duckdb::ListVector::GetListSize(values));
    }
    if (type.id() == LogicalTypeId::MAP) {
      return WriteMembers(duckdb::MapVector::GetKeys(values), duckdb::MapVector::GetValues(values),
                          duckdb::ListVector::GetListSize(values));
    }
    const auto& fields = duckdb::StructVector::GetEntries(values);
    Texts parts(count * fields.size());
    for (size_t field = 0; field < fields.size(); ++field) {
      Vector name{duckdb::Value(duckdb::StructType::IsUnnamed(type) ? fmt::format("f{}", field + 1)
                                                                    : duckdb::StructType::GetChildName(type, field))};
      Texts members = WriteMembers(name, *fields[field], count);
      for (idx_t row = 0; row < count; ++row) parts[row * fields.size() + field] = std::move(members[row]);
    }
    return parts;
  }

  static std::string Join(Vector& values, idx_t row, std::span<const std::string> parts) {
    const LogicalType& type = values.GetType();
    if (IsJson(type)) {
      const std::string_view json = TextAt(values, row);
      return EmbeddedJsonAt(json) == json ? std::string(json) : fmt::format("{}{}{}", kOpeningMark, json, kClosingMark);
    }
    const bool is_struct = type.id() == LogicalTypeId::STRUCT;
    if (type.InternalType() == duckdb::PhysicalType::LIST) {
      const auto entry = duckdb::FlatVector::GetData<duckdb::list_entry_t>(values)[row];
      parts = entry.length == 0 ? parts.first(0) : parts.subspan(entry.offset, entry.length);
    } else {
      const idx_t each = is_struct ? duckdb::StructType::GetChildCount(type) : duckdb::ArrayType::GetSize(type);
      parts = parts.subspan(row * each, each);
    }
    const std::string_view brackets = is_struct || type.id() == LogicalTypeId::MAP ? "{}" : "[]";
    return fmt::format("{}{}{}", brackets.front(), fmt::join(parts, ","), brackets.back());
  }

  duckdb::ClientContext& context_;
};

}  // namespace

// No table has a union.
bool HasEmbeddedJson(const LogicalType& type) {
  return type.IsNested() && !duckdb::TypeVisitor::Contains(type, LogicalTypeId::UNION) &&
         duckdb::TypeVisitor::Contains(type, IsJson);
}

Vector WithEmbeddedJsonAsSpelled(duckdb::ClientContext& context, Vector& values, idx_t count) {
  const Texts texts = Writer(context).Write(values, count);
  Vector json(LogicalType::JSON(), count);
  for (idx_t row = 0; row < count; ++row) {
    duckdb::FlatVector::GetData<duckdb::string_t>(json)[row] = duckdb::StringVector::AddString(json, texts[row]);
    duckdb::FlatVector::SetNull(json, row, duckdb::FlatVector::IsNull(values, row));
  }
  return json;
}

std::optional<std::string_view> EmbeddedJsonAt(std::string_view place) {
  if (std::string_view marked = place;
      absl::ConsumePrefix(&marked, kOpeningMark) && absl::ConsumeSuffix(&marked, kClosingMark)) {
    return marked;
  }
  const std::string_view json = absl::StripAsciiWhitespace(place);
  return json == kNull ? std::nullopt : std::optional(json);
}

}  // namespace varve::pgtypes

#include "load/json_leaves.h"

#include <nlohmann/json.hpp>
#include <yyjson.hpp>

#include <memory>
#include <new>

namespace varve::load {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;
namespace yy = duckdb_yyjson;

std::string Written(yy::yyjson_val* value) {
  const std::unique_ptr<char, void (*)(void*)> text(yy::yyjson_val_write(value, 0, nullptr), std::free);
  if (!text) throw std::bad_alloc();
  return text.get();
}

// The cast refuses a field that the struct lacks.
LogicalType TypeOfField(const LogicalType& type, std::string_view name) {
  if (type.id() == LogicalTypeId::MAP) return duckdb::MapType::ValueType(type);
  for (const auto& [field, field_type] : duckdb::StructType::GetChildTypes(type)) {
    if (duckdb::StringUtil::CIEquals(field, std::string(name))) return field_type;
  }
  return LogicalType::VARCHAR;
}

std::string Quoted(yy::yyjson_val* value, const LogicalType& type) {
  const LogicalTypeId id = type.id();
  std::string parts;
  if (yy::yyjson_is_obj(value) && (id == LogicalTypeId::STRUCT || id == LogicalTypeId::MAP)) {
    yy::yyjson_obj_iter fields = yy::yyjson_obj_iter_with(value);
    while (yy::yyjson_val* key = yy::yyjson_obj_iter_next(&fields)) {
      parts += (parts.empty() ? "" : ",") + Written(key) + ":";
      parts += Quoted(yy::yyjson_obj_iter_get_val(key), TypeOfField(type, yy::yyjson_get_str(key)));
    }
    return "{" + parts + "}";
  }
  if (yy::yyjson_is_arr(value) && (id == LogicalTypeId::LIST || id == LogicalTypeId::ARRAY)) {
    const LogicalType& child =
        id == LogicalTypeId::LIST ? duckdb::ListType::GetChildType(type) : duckdb::ArrayType::GetChildType(type);
    yy::yyjson_arr_iter elements = yy::yyjson_arr_iter_with(value);
    while (yy::yyjson_val* element = yy::yyjson_arr_iter_next(&elements)) {
      parts += (parts.empty() ? "" : ",") + Quoted(element, child);
    }
    return "[" + parts + "]";
  }
  const bool stays = type.IsNested() || yy::yyjson_is_null(value) || yy::yyjson_is_str(value);
  return stays ? Written(value) : nlohmann::json(Written(value)).dump();
}

}  // namespace

std::optional<std::string> WithQuotedLeaves(std::string_view json, const LogicalType& type) {
  const yy::yyjson_read_flag flags =
      yy::YYJSON_READ_NUMBER_AS_RAW | yy::YYJSON_READ_ALLOW_INF_AND_NAN | yy::YYJSON_READ_ALLOW_TRAILING_COMMAS;
  const std::unique_ptr<yy::yyjson_doc, void (*)(yy::yyjson_doc*)> document(
      yy::yyjson_read(json.data(), json.size(), flags), yy::yyjson_doc_free);
  if (!document) return std::nullopt;
  return Quoted(yy::yyjson_doc_get_root(document.get()), type);
}

}  // namespace varve::load

#pragma once

#include <nlohmann/json.hpp>

#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>

// Avro's container files, with JSON values for their records. A union is its branch's value, bytes are binary values,
// and a record keeps the order of its fields. journal/iceberg.md says why no library does this.
namespace varve::load::iceberg {

using Json = nlohmann::ordered_json;

// Of text that a user wrote. Throws 22P04 if it is so deep that copying it could overflow the stack.
Json ParseJson(std::string_view text);

// Iceberg finds a record's fields by their IDs, and writers have differed in their names.
using NamesById = std::map<int64_t, std::string>;
// For a field whose ID is not among those.
inline std::string NameOfOtherId(int64_t id) { return "#" + std::to_string(id); }

// Reads by the schema in the file, which may not be recursive. Only a field without an ID keeps its own name. Throws
// 22P04 or a Json::exception for a damaged file.
void ReadAvro(std::string_view file, const NamesById& names, const std::function<void(const Json& record)>& take);

// `schema` has only records, arrays, ints, longs, strings, bytes, and unions of null and then one of those.
std::string WriteAvro(const Json& schema, std::map<std::string, std::string> metadata, std::span<const Json> records);

// Drops the first bytes of a big-endian number while they only repeat its sign.
std::string_view WithoutSignPadding(std::string_view number);

inline Json BinaryOf(std::string_view bytes) { return Json::binary({bytes.begin(), bytes.end()}); }
inline std::string BytesOf(const Json& binary) { return {binary.get_binary().begin(), binary.get_binary().end()}; }

}  // namespace varve::load::iceberg

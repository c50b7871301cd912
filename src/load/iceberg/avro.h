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

// Reads by the schema in the file, which may not be recursive. Throws 22P04 or a Json::exception for a damaged one.
void ReadAvro(std::string_view file, const std::function<void(const Json& record)>& take);

// `schema` has only records, arrays, ints, longs, strings, bytes, and unions of null and then one of those.
std::string WriteAvro(const Json& schema, std::map<std::string, std::string> metadata, std::span<const Json> records);

// Drops the first bytes of a big-endian number while they only repeat its sign.
std::string_view WithoutSignPadding(std::string_view number);

inline Json BinaryOf(std::string_view bytes) { return Json::binary({bytes.begin(), bytes.end()}); }
inline std::string BytesOf(const Json& binary) { return {binary.get_binary().begin(), binary.get_binary().end()}; }

}  // namespace varve::load::iceberg

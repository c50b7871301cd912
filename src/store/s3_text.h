#pragma once

#include <pugixml.hpp>

#include <string>
#include <string_view>

namespace varve::store {

// The text formats that the S3 client and the stand-in share.

// Percent-encodes every byte but letters, digits and "-._~", as request signing demands.
std::string EscapeUrl(std::string_view text);
// The same, but keeps slashes.
std::string EscapePath(std::string_view path);
std::string UnescapeUrl(std::string_view text);

// Empty if `text` is not well-formed.
pugi::xml_document ParseXml(std::string_view text);
std::string FormatXml(const pugi::xml_document& document);

template <typename Value>
void AddElement(pugi::xml_node parent, const char* name, const Value& value) {
  parent.append_child(name).text().set(value);
}

}  // namespace varve::store

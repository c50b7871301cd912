#include "store/s3_text.h"

#include <curl/curl.h>
#include <boost/algorithm/string/replace.hpp>

#include <memory>
#include <sstream>

#include "base/error.h"

namespace varve::store {

using CurlString = std::unique_ptr<char, decltype(&curl_free)>;

std::string EscapeUrl(std::string_view text) {
  if (text.empty()) return "";  // libcurl reads length 0 as "ends at a NUL".
  const CurlString escaped(curl_easy_escape(nullptr, &text.front(), static_cast<int>(text.size())), curl_free);
  VARVE_CHECK(escaped != nullptr);
  return escaped.get();
}

std::string EscapePath(std::string_view path) { return boost::replace_all_copy(EscapeUrl(path), "%2F", "/"); }

std::string UnescapeUrl(std::string_view text) {
  if (text.empty()) return "";
  int length = 0;
  const CurlString plain(curl_easy_unescape(nullptr, &text.front(), static_cast<int>(text.size()), &length), curl_free);
  VARVE_CHECK(plain != nullptr);
  return {plain.get(), static_cast<size_t>(length)};
}

pugi::xml_document ParseXml(std::string_view text) {
  // Keys may consist of blanks or hold carriage returns.
  constexpr unsigned kVerbatim = (pugi::parse_default | pugi::parse_ws_pcdata_single) & ~pugi::parse_eol;
  pugi::xml_document document;
  if (!document.load_buffer(text.data(), text.size(), kVerbatim, pugi::encoding_utf8)) document.reset();
  return document;
}

std::string FormatXml(const pugi::xml_document& document) {
  std::ostringstream text;
  document.save(text, "", pugi::format_raw);
  return std::move(text).str();
}

}  // namespace varve::store

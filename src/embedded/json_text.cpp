#include "embedded/json_text.h"

#include <duckdb/common/stop_point.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace varve::embedded::json {

Kind KindOf(std::string_view value) {
  value = absl::StripLeadingAsciiWhitespace(value);
  if (value.starts_with('{')) return Kind::kObject;
  if (value.starts_with('[')) return Kind::kArray;
  if (value.starts_with('"')) return Kind::kString;
  if (value.starts_with('t') || value.starts_with('f')) return Kind::kBoolean;
  return value.starts_with("null") ? Kind::kNull : Kind::kNumber;
}

std::vector<Member> MembersOf(std::string_view container) {
  duckdb::StopPoint();  // Whoever descends reads the rest again at each level.
  std::vector<Member> members;
  if (KindOf(container) < Kind::kArray) return members;
  std::string_view key;
  size_t start = container.find_first_of("[{") + 1;
  for (size_t i = start, depth = 1; i < container.size() && depth > 0; ++i) {
    const auto take = [&] {
      const size_t from = std::exchange(start, i + 1);
      return absl::StripAsciiWhitespace(container.substr(from, i - from));
    };
    const char c = container[i];
    if (c == '"') {
      for (++i; i < container.size() && container[i] != '"';) i += container[i] == '\\' ? 2 : 1;
    } else if (c == '[' || c == '{') {
      ++depth;
    } else if (c == ':' && depth == 1) {
      key = take();
    } else if (c == ']' || c == '}' ? --depth == 0 : c == ',' && depth == 1) {
      if (const std::string_view value = take(); !value.empty()) members.push_back({key, value});
    }
  }
  return members;
}

std::string Join(Kind container, std::span<const Member> members, std::string_view space) {
  std::string text = container == Kind::kObject ? "{" : "[";
  for (const auto& [key, value] : members) {
    if (text.size() > 1) absl::StrAppend(&text, ",", space);
    if (container == Kind::kObject) absl::StrAppend(&text, key, ":", space);
    text += value;
  }
  return text += container == Kind::kObject ? '}' : ']';
}

std::string Quote(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string Unquote(std::string_view string) {
  if (string.size() >= 2 && !string.contains('\\')) return std::string(string.substr(1, string.size() - 2));
  const auto parsed = nlohmann::json::parse(string, nullptr, false);
  if (!parsed.is_string()) throw Error(sqlstate::kInvalidText, "{:.60} is no string of JSON", string);
  return parsed.get<std::string>();
}

bool Spells(std::string_view string, std::string_view text) {
  if (string.size() < text.size() + 2) return false;
  return string.contains('\\') ? Unquote(string) == text : string.substr(1, string.size() - 2) == text;
}

int Deeper(int depth) {
  constexpr int kDeepest = 500;
  if (depth > kDeepest) throw Error(sqlstate::kTooComplex, "JSON may nest at most {} deep here", kDeepest);
  return depth + 1;
}

}  // namespace varve::embedded::json

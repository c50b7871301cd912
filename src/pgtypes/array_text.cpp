#include "pgtypes/array_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include "base/error.h"

namespace varve::pgtypes {
namespace {

bool SpellsNull(std::string_view text) { return absl::EqualsIgnoreCase(text, "null"); }

[[noreturn]] void FailSyntax() { throw Error(sqlstate::kInvalidText, "malformed array literal"); }

std::string TakeInnerArray(std::string_view& rest) {
  bool quoted = false;
  for (size_t at = 0, depth = 0; at < rest.size(); ++at) {
    const char c = rest[at];
    quoted ^= c == '"';
    at += c == '\\' ? 1 : 0;
    depth += !quoted && c == '{' ? 1 : 0;
    if (quoted || c != '}' || --depth > 0) continue;
    return std::string(std::exchange(rest, absl::StripLeadingAsciiWhitespace(rest.substr(at + 1))).substr(0, at + 1));
  }
  FailSyntax();
}

// Leaves `rest` at the comma after the element, or empty.
std::optional<std::string> TakeElement(std::string_view& rest, bool has_inner_arrays) {
  rest = absl::StripLeadingAsciiWhitespace(rest);
  if (rest.starts_with('{') && has_inner_arrays) return TakeInnerArray(rest);
  if (rest.starts_with('{')) {
    throw Error(sqlstate::kNotSupported, "array parameters with more than one dimension are not supported");
  }
  const bool quoted = absl::ConsumePrefix(&rest, "\"");
  bool verbatim = quoted;
  std::string element;
  size_t kept = 0;  // White space at the end of a bare element is not part of it.
  while (!rest.empty() && rest.front() != (quoted ? '"' : ',')) {
    const bool escaped = absl::ConsumePrefix(&rest, "\\");
    if (rest.empty() || (!escaped && !quoted && std::string_view("{}\"").contains(rest.front()))) FailSyntax();
    verbatim |= escaped;
    element += rest.front();
    if (quoted || escaped || !absl::ascii_isspace(rest.front())) kept = element.size();
    rest.remove_prefix(1);
  }
  element.resize(kept);
  if (quoted ? !absl::ConsumePrefix(&rest, "\"") : element.empty()) FailSyntax();
  rest = absl::StripLeadingAsciiWhitespace(rest);
  return !verbatim && SpellsNull(element) ? std::nullopt : std::optional(std::move(element));
}

}  // namespace

void QuoteArrayElement(std::string& out, size_t start) {
  const std::string_view bare = std::string_view(out).substr(start);
  if (!bare.empty() && !SpellsNull(bare) && bare.find_first_of("{},\"\\ \t\n\r\v\f") == std::string_view::npos) return;
  const std::string element(bare);
  out.resize(start);
  out += '"';
  for (const char c : element) {
    if (c == '"' || c == '\\') out += '\\';
    out += c;
  }
  out += '"';
}

std::vector<std::optional<std::string>> SplitArray(std::string_view text, bool has_inner_arrays) {
  text = absl::StripAsciiWhitespace(text);
  if (!absl::ConsumePrefix(&text, "{") || !absl::ConsumeSuffix(&text, "}")) FailSyntax();
  std::vector<std::optional<std::string>> elements;
  if (absl::StripAsciiWhitespace(text).empty()) return elements;
  do {
    elements.push_back(TakeElement(text, has_inner_arrays));
  } while (absl::ConsumePrefix(&text, ","));
  if (!text.empty()) FailSyntax();
  return elements;
}

}  // namespace varve::pgtypes

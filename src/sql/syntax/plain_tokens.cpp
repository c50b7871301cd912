#include "sql/syntax/plain_tokens.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <tuple>
#include <utility>

namespace varve::sql {
namespace {

using Kind = Token::Kind;

// Each of these gives the length of what the text begins with, or 0 if that is unfinished or rare.

bool IsSpace(char c) { return c == ' ' || c == '\n' || c == '\t' || c == '\r'; }
bool IsWordByte(char c) { return absl::ascii_isalnum(c) || c == '_'; }
bool StartsComment(std::string_view text) { return text.starts_with("--") || text.starts_with("/*"); }

size_t RunLength(std::string_view text, const auto& belongs) {
  return std::ranges::find_if_not(text, belongs) - text.begin();
}

size_t CommentLength(std::string_view text) {
  if (text.starts_with("--")) return std::min(text.find_first_of("\r\n"), text.size());
  for (size_t i = 0, depth = 0; i + 1 < text.size();) {
    const std::string_view pair = text.substr(i, 2);
    if (pair == "*/" && --depth == 0) return i + 2;
    depth += pair == "/*";
    i += pair == "/*" || pair == "*/" ? 2 : 1;
  }
  return 0;
}

size_t QuotedLength(std::string_view text) {
  for (size_t end = 0; (end = text.find(text[0], end + 1)) != std::string_view::npos;) {
    ++end;
    if (end == text.size() || text[end] != text[0]) return end;
  }
  return 0;
}

size_t OperatorLength(std::string_view text) {
  constexpr std::string_view kOperatorBytes = "<>=!+-*/%|&~^@:";
  size_t length = 0;
  while (length < text.size() && kOperatorBytes.contains(text[length]) && !StartsComment(text.substr(length))) ++length;
  return length;
}

// What follows at once would be a part of the token, or change how it is read.
size_t IfSeparate(std::string_view text, size_t length) {
  const char next = length < text.size() ? text[length] : ' ';
  return IsWordByte(next) || next == '\'' || next == '$' || next == '&' ? 0 : length;
}

std::pair<Kind, size_t> NextToken(std::string_view text) {
  const char first = text[0];
  if (first == '\'') return {Kind::kString, QuotedLength(text)};
  if (first == '"') return {Kind::kQuotedName, QuotedLength(text)};
  if (absl::ascii_isdigit(first)) {
    return {Kind::kNumber,
            IfSeparate(text, RunLength(text, [](char c) { return absl::ascii_isdigit(c) || c == '.'; }))};
  }
  if (IsWordByte(first)) return {Kind::kWord, IfSeparate(text, RunLength(text, IsWordByte))};
  if (first == '$') {
    const size_t digits = RunLength(text.substr(1), absl::ascii_isdigit);
    // A kept plan finds its parameters by their text, so each may have only one spelling: $01 means $1 too.
    return {Kind::kSymbol, digits == 0 || text[1] == '0' ? 0 : IfSeparate(text, 1 + digits)};
  }
  return {Kind::kSymbol, std::string_view("(),.[]").contains(first) ? 1 : OperatorLength(text)};
}

}  // namespace

std::optional<PlainTokens> ReadPlainTokens(std::string_view statement) {
  const auto is_control = [](char c) { return static_cast<unsigned char>(c) < ' ' && !IsSpace(c); };
  if (std::ranges::count_if(statement, is_control) > 0) return std::nullopt;
  PlainTokens tokens{.end = statement.size()};
  tokens.text.reserve(statement.size());
  tokens.spans.reserve(statement.size() / 3);
  bool follows_gap = false;
  for (size_t offset = 0, length = 0; offset < statement.size(); offset += length) {
    const std::string_view rest = statement.substr(offset);
    if (IsSpace(rest[0]) || rest[0] == ';' || StartsComment(rest)) {
      length = StartsComment(rest) ? CommentLength(rest) : 1;
      if (length == 0) return std::nullopt;
      if (rest[0] == ';') tokens.end = std::min(tokens.end, offset);
      follows_gap = true;
      continue;
    }
    Kind kind{};
    std::tie(kind, length) = NextToken(rest);
    // Two strings are one if a line ends between them.
    const bool may_continue = kind == Kind::kString && !tokens.spans.empty() && tokens.spans.back().kind == kind;
    if (length == 0 || may_continue || offset > tokens.end) return std::nullopt;
    if (tokens.spans.empty()) tokens.begin = offset;
    if (std::exchange(follows_gap, false) && !tokens.spans.empty()) tokens.text += ' ';
    tokens.spans.push_back({kind, tokens.text.size(), tokens.text.size() + length});
    tokens.text += rest.substr(0, length);
  }
  return tokens;
}

}  // namespace varve::sql

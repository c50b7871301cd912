#include "cli/client/statement_splitter.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

namespace varve::cli {
namespace {

constexpr size_t kUnfinished = std::string_view::npos;

size_t Through(std::string_view text, std::string_view closer, size_t from) {
  const size_t at = text.find(closer, from);
  return at == kUnfinished ? at : at + closer.size();
}

size_t WordLength(std::string_view text) {
  const auto in_word = [](unsigned char c) { return absl::ascii_isalnum(c) || c == '_' || c >= 0x80; };
  return std::ranges::find_if_not(text, in_word) - text.begin();
}

// These comments nest.
size_t BlockCommentLength(std::string_view text) {
  int depth = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    const std::string_view pair = text.substr(at, 2);
    if (pair != "/*" && pair != "*/") continue;
    depth += pair == "/*" ? 1 : -1;
    if (depth == 0) return at + 2;
    ++at;
  }
  return kUnfinished;
}

// E'...', in which a backslash escapes too.
size_t EscapeStringLength(std::string_view text) {
  for (size_t at = 2; at < text.size(); ++at) {
    if (text[at] == '\\' || text.substr(at, 2) == "''") {
      ++at;
    } else if (text[at] == '\'') {
      return at + 1;
    }
  }
  return kUnfinished;
}

}  // namespace

size_t StatementSplitter::TokenLength() const {
  const std::string_view text = std::string_view(text_).substr(scanned_);
  if (text.starts_with("--")) return Through(text, "\n", 0);
  if (text.starts_with("/*")) return BlockCommentLength(text);
  if (text.starts_with("E'") || text.starts_with("e'")) return EscapeStringLength(text);
  // A doubled quote reads as two tokens side by side, which end in the same place.
  if (text.front() == '\'' || text.front() == '"') return Through(text, text.substr(0, 1), 1);
  if (text.front() == '$') {
    const std::string_view tag = text.substr(0, WordLength(text.substr(1)) + 2);
    if (tag.ends_with('$')) return Through(text, tag, tag.size());
  }
  size_t length = WordLength(text);
  // Within a name, a dollar sign opens no quote.
  const bool is_name = length > 0 && !absl::ascii_isdigit(text.front());
  while (is_name && text.substr(length).starts_with('$')) length += 1 + WordLength(text.substr(length + 1));
  return std::max<size_t>(length, 1);
}

std::optional<std::string> StatementSplitter::TakeStatement() {
  while (scanned_ < text_.size()) {
    if (text_[scanned_] == ';') {
      std::string statement = text_.substr(0, std::exchange(scanned_, 0) + 1);
      text_.erase(0, statement.size());
      return statement;
    }
    const size_t length = TokenLength();
    if (length == kUnfinished) break;
    scanned_ += length;
  }
  return std::nullopt;
}

}  // namespace varve::cli

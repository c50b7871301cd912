#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/syntax/tokens.h"

namespace varve::sql {

// One statement, with one space in place of each run of spaces and comments between its tokens.
struct PlainTokens {
  struct Span {
    Token::Kind kind = Token::Kind::kSymbol;  // A parameter is a symbol.
    size_t begin = 0;
    size_t end = 0;
  };

  std::string text;
  std::vector<Span> spans;  // In `text`.
  size_t begin = 0;         // In the original: where the first token is,
  size_t end = 0;           // and where the semicolon or the end is.
};

// Many times as fast as Tokenize, since it gives up on all that is rare: strings with a prefix, dollar quotes, odd
// numbers, unquoted text that is not ASCII, control characters and further statements.
std::optional<PlainTokens> ReadPlainTokens(std::string_view statement);

}  // namespace varve::sql

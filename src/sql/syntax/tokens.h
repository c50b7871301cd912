#pragma once

#include <cstddef>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/dialect.h"

namespace varve::sql {

struct Token {
  enum class Kind { kWord, kQuotedName, kString, kNumber, kSymbol };
  Kind kind = Kind::kSymbol;
  // A view of the statement. That of a string or a quoted name runs up to the next token.
  std::string_view text;
};

// By DuckDB's lexer, so that both parsers agree on quotes and comments. Throws 42601 for an unfinished one.
std::vector<Token> Tokenize(std::string_view text);

// Reads the tokens of one statement from left to right. Keywords are given in lowercase. A mismatch throws 42601.
class TokenReader {
 public:
  using Phrase = std::initializer_list<std::string_view>;

  // `text` ends where the statement does.
  TokenReader(std::span<const Token> tokens, std::string_view text, Dialect dialect = Dialect::kDuckDb)
      : tokens_(tokens), text_(text), dialect_(dialect) {}

  Dialect dialect() const { return dialect_; }
  bool AtEnd() const { return tokens_.empty(); }
  bool At(Token::Kind kind) const { return !AtEnd() && tokens_.front().kind == kind; }
  bool At(Phrase phrase) const;
  bool AtAnyOf(Phrase words) const;
  bool Accept(Phrase phrase);
  bool AcceptAnyOf(Phrase words);
  void Expect(Phrase phrase);
  void ExpectEnd() const;
  // Passes one token, or a whole group in parentheses.
  void Skip();

  // As written in DuckDB's dialect, and folded in PostgreSQL's.
  std::string Name();
  // In lowercase unless it is quoted, as PostgreSQL names cursors and settings.
  std::string FoldedName();
  // A string, a signed number or a folded name.
  std::string Value();
  // The text from the next token on.
  std::string_view Rest() const;

  [[noreturn]] void Fail() const;

 private:
  Token Take();

  std::span<const Token> tokens_;
  std::string_view text_;
  Dialect dialect_;
};

[[noreturn]] void Unsupported(std::string_view feature);

}  // namespace varve::sql

#include "sql/syntax/tokens.h"

#include <duckdb/parser/expression/columnref_expression.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/parser.hpp>

#include <algorithm>
#include <cctype>

#include "base/error.h"
#include "base/text.h"

namespace varve::sql {
namespace {

using Kind = Token::Kind;

constexpr size_t kMaxQuotedCharacters = 40;

bool IsWordByte(unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '$' || c >= 0x80; }

size_t NumberLength(std::string_view text) {
  size_t length = 0;
  for (; length < text.size(); ++length) {
    const char c = text[length];
    const bool exponent_sign = (c == '+' || c == '-') && length > 0 && (text[length - 1] | ' ') == 'e';
    if (!IsWordByte(c) && c != '.' && !exponent_sign) break;
  }
  return length;
}

// The lexer tells only where tokens start, so `text` may end in spaces and comments.
Token Classify(duckdb::SimplifiedTokenType type, std::string_view text) {
  if (type == duckdb::SimplifiedTokenType::SIMPLIFIED_TOKEN_STRING_CONSTANT) return {Kind::kString, text};
  if (type == duckdb::SimplifiedTokenType::SIMPLIFIED_TOKEN_NUMERIC_CONSTANT) {
    return {Kind::kNumber, text.substr(0, NumberLength(text))};
  }
  if (text.front() == '"' || text.starts_with("U&\"") || text.starts_with("u&\"")) return {Kind::kQuotedName, text};
  if (text.front() != '$' && IsWordByte(text.front())) {
    return {Kind::kWord, {text.begin(), std::ranges::find_if_not(text, IsWordByte)}};
  }
  return {Kind::kSymbol, text.substr(0, std::min({text.find_first_of(" \t\r\n\f"), text.find("--"), text.find("/*")}))};
}

bool Matches(const Token& token, std::string_view word) {
  return (token.kind == Kind::kWord || token.kind == Kind::kSymbol) && token.text.size() == word.size() &&
         Lowercase(token.text) == word;
}

duckdb::unique_ptr<duckdb::ParsedExpression> Unquote(const Token& token) {
  return std::move(duckdb::Parser::ParseExpressionList(std::string(token.text)).at(0));
}

}  // namespace

std::vector<Token> Tokenize(std::string_view text) {
  // The lexer stops at an error without a word. It then never reaches this last token.
  const std::string closed = std::string(text) + "\n;";
  const auto starts = duckdb::Parser::Tokenize(closed);
  if (starts.empty() || starts.back().start != closed.size() - 1) {
    duckdb::Parser().ParseQuery(closed);
    throw Error(sqlstate::kSyntaxError, "the statement holds a character that SQL does not allow");
  }
  std::vector<Token> tokens;
  tokens.reserve(starts.size());
  for (size_t i = 0; i + 1 < starts.size(); ++i) {
    tokens.push_back(Classify(starts[i].type, text.substr(starts[i].start, starts[i + 1].start - starts[i].start)));
  }
  return tokens;
}

bool TokenReader::At(Phrase phrase) const {
  return tokens_.size() >= phrase.size() && std::ranges::equal(tokens_.first(phrase.size()), phrase, Matches);
}

bool TokenReader::AtAnyOf(Phrase words) const {
  return std::ranges::any_of(words, [&](std::string_view word) { return At({word}); });
}

bool TokenReader::Accept(Phrase phrase) {
  if (!At(phrase)) return false;
  tokens_ = tokens_.subspan(phrase.size());
  return true;
}

bool TokenReader::AcceptAnyOf(Phrase words) {
  if (!AtAnyOf(words)) return false;
  Take();
  return true;
}

void TokenReader::Expect(Phrase phrase) {
  for (const std::string_view word : phrase) {
    if (!Accept({word})) Fail();
  }
}

void TokenReader::ExpectEnd() const {
  if (!AtEnd()) Fail();
}

void TokenReader::Skip() {
  int depth = 0;
  do {
    const Token token = Take();
    if (Matches(token, "(")) ++depth;
    if (Matches(token, ")")) --depth;
  } while (depth > 0);
}

std::string TokenReader::Name() {
  if (At(Kind::kWord)) return dialect_ == Dialect::kPostgres ? Lowercase(Take().text) : std::string(Take().text);
  if (!At(Kind::kQuotedName)) Fail();
  return Unquote(Take())->Cast<duckdb::ColumnRefExpression>().GetColumnName();
}

std::string TokenReader::FoldedName() { return At(Kind::kWord) ? Lowercase(Name()) : Name(); }

std::string TokenReader::Value() {
  if (At(Kind::kWord) || At(Kind::kQuotedName)) return FoldedName();
  if (At(Kind::kString)) {
    const auto constant = Unquote(tokens_.front());
    if (constant->GetExpressionClass() != duckdb::ExpressionClass::CONSTANT) Fail();
    Take();
    return constant->Cast<duckdb::ConstantExpression>().value.ToString();
  }
  const bool negative = Accept({"-"});
  if (!negative) Accept({"+"});
  if (!At(Kind::kNumber)) Fail();
  return (negative ? "-" : "") + std::string(Take().text);
}

std::string_view TokenReader::Rest() const {
  return text_.substr(AtEnd() ? text_.size() : tokens_.front().text.data() - text_.data());
}

void TokenReader::Fail() const {
  if (AtEnd()) throw Error(sqlstate::kSyntaxError, "syntax error at end of input");
  throw Error(sqlstate::kSyntaxError, "syntax error at or near \"{:.{}}\"", tokens_.front().text, kMaxQuotedCharacters);
}

Token TokenReader::Take() {
  if (AtEnd()) Fail();
  const Token token = tokens_.front();
  tokens_ = tokens_.subspan(1);
  return token;
}

void Unsupported(std::string_view feature) { throw Error(sqlstate::kNotSupported, "{} is not supported", feature); }

}  // namespace varve::sql

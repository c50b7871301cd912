#include "sql/parse/past_spellings.h"

#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/parser/parser.hpp>

#include <fmt/format.h>

#include "base/text.h"
#include "sql/parse/grammar.h"

namespace varve::sql {
namespace {

using Kind = Token::Kind;

void SkipRestOfType(TokenReader& reader) {
  if (reader.At({"("})) reader.Skip();
  if (!reader.Accept({"with", "time", "zone"})) reader.Accept({"without", "time", "zone"});
}

bool IsExpression(std::string_view text) try {
  duckdb::Parser().ParseQuery(fmt::format("SELECT ({}\n)", text));
  return true;
} catch (const duckdb::ParserException&) {
  return false;
}

// Only the grammar knows whether the next words, such as an interval's unit, belong to the operand or are an alias.
void SkipWordsOfOperand(const TokenReader& start, TokenReader& reader) {
  constexpr int kMostWords = 3;  // So many are in DAY TO SECOND.
  TokenReader ahead = reader;
  for (int i = 0; i < kMostWords && ahead.At(Kind::kWord); ++i) {
    ahead.Skip();
    if (IsExpression(TextBetween(start, ahead))) reader = ahead;
  }
}

// This is a constant, a parameter, a call or a group, with its casts.
void SkipOperand(TokenReader& reader) {
  const TokenReader start = reader;
  reader.Accept({"-"});
  if (reader.Accept({"interval"})) {
    reader.Skip();
    SkipWordsOfOperand(start, reader);
  } else if (reader.At(Kind::kWord)) {
    reader.Skip();
    SkipRestOfType(reader);
    if (reader.At(Kind::kString)) reader.Skip();
  } else {
    // The lexer gives the sign of a parameter apart from its number.
    if (reader.AtAnyOf({",", ")"})) reader.Fail();
    reader.Accept({"$"});
    reader.Skip();
  }
  while (reader.Accept({"::"})) {
    reader.Skip();
    SkipRestOfType(reader);
  }
  SkipWordsOfOperand(start, reader);
}

std::string_view ReadValue(TokenReader& reader) {
  const TokenReader start = reader;
  do SkipOperand(reader);
  while (reader.AcceptAnyOf({"+", "-", "*", "/", "||"}) || reader.Accept({"at", "time", "zone"}));
  return TextBetween(start, reader);
}

bool AtBareAlias(TokenReader reader) {
  if (!reader.At(Kind::kWord)) return reader.At(Kind::kQuotedName);
  using enum duckdb::KeywordCategory;
  const duckdb::KeywordCategory category = duckdb::KeywordHelper::KeywordCategoryType(Lowercase(reader.Name()));
  return category != KEYWORD_RESERVED && category != KEYWORD_TYPE_FUNC;
}

// The standard puts the alias after the clause, and DuckDB before it.
std::string_view ReadAlias(TokenReader& reader) {
  const TokenReader start = reader;
  if (!reader.Accept({"as"}) && !AtBareAlias(reader)) return "";
  reader.Skip();
  if (reader.At({"("})) reader.Skip();
  return TextBetween(start, reader);
}

// Reads nothing unless such a clause is next.
std::optional<std::string> Respell(TokenReader& reader) {
  if (reader.Accept({"at", "(", "tag", "=>"})) {
    const TokenReader start = reader;
    do reader.Skip();
    while (!reader.At({")"}));
    return fmt::format("AT (VERSION => {}", TagExpression(TextBetween(start, reader)));
  }
  const bool by_time =
      reader.Accept({"for", "timestamp", "as", "of"}) || reader.Accept({"for", "system_time", "as", "of"});
  if (!by_time && !reader.Accept({"for", "version", "as", "of"})) return std::nullopt;
  const std::string_view value = ReadValue(reader);
  return fmt::format("{}\nAT ({} => {}\n) ", ReadAlias(reader), by_time ? "TIMESTAMP" : "VERSION", value);
}

}  // namespace

std::string TagExpression(std::string_view name) { return fmt::format("{{'tag': CAST({}\n AS VARCHAR)}}", name); }

std::optional<std::string> WithPlainAtClauses(std::span<const Token> tokens, std::string_view text) {
  std::optional<std::string> plain;
  size_t copied = 0;
  for (size_t i = 0; i < tokens.size(); ++i) {
    const size_t start = tokens[i].text.begin() - text.begin();
    if (tokens[i].kind != Kind::kWord || start < copied) continue;
    TokenReader reader(tokens.subspan(i), text);
    const std::optional<std::string> clause = Respell(reader);
    if (!clause) continue;
    if (!plain) plain.emplace();
    plain->append(text.substr(copied, start - copied)).append(*clause);
    copied = text.size() - reader.Rest().size();
  }
  if (plain) plain->append(text.substr(copied));
  return plain;
}

}  // namespace varve::sql

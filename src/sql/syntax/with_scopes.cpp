#include "sql/syntax/with_scopes.h"

#include <algorithm>

#include "base/text.h"
#include "sql/syntax/tokens.h"

namespace varve::sql {

WithScopes::WithScopes(std::string_view text) {
  const std::vector<Token> tokens = Tokenize(text);
  const auto offset = [&](const TokenReader& reader) { return text.size() - reader.Rest().size(); };
  for (size_t i = 0; i < tokens.size(); ++i) {
    TokenReader reader({tokens.data() + i, tokens.size() - i}, text);
    if (!reader.Accept({"with"}) || reader.At({"time", "zone"}) || reader.At({"ordinality"})) continue;
    const bool recursive = reader.Accept({"recursive"});
    TokenReader end = reader;
    while (!end.AtEnd() && !end.At({")"})) end.Skip();
    while (reader.At(Token::Kind::kWord) || reader.At(Token::Kind::kQuotedName) || reader.At(Token::Kind::kString)) {
      const std::string name = Lowercase(reader.Value());
      while (offset(reader) < offset(end) && !reader.At({"as"})) reader.Skip();
      while (reader.AcceptAnyOf({"as", "not", "materialized"})) {
      }
      if (!reader.Accept({"("})) break;
      // A recursive query sees itself after its first part.
      while (!reader.At({")"}) && !(recursive && reader.At({"union"}))) reader.Skip();
      scopes_.emplace(name, Scope{offset(reader), offset(end)});
      while (!reader.Accept({")"})) reader.Skip();
      if (!reader.Accept({","})) break;
    }
  }
}

bool WithScopes::Hides(const std::string& name, size_t offset) const {
  const auto [first, last] = scopes_.equal_range(Lowercase(name));
  return std::any_of(first, last,
                     [&](const auto& named) { return named.second.begin <= offset && offset < named.second.end; });
}

}  // namespace varve::sql
